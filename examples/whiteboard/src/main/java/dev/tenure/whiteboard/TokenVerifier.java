package dev.tenure.whiteboard;

import dev.tenure.api.Codec;
import dev.tenure.api.Environment;
import dev.tenure.api.Principal;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Verifies JSON Web Tokens signed with HS256. The token's header cannot choose another algorithm,
 * and nothing is parsed before the signature has matched. Thread: immutable.
 */
final class TokenVerifier {
  /** The required claims: user name, board name, role, and expiry in seconds since 1970. */
  record Claims(String sub, String board, String role, long exp) {
    Claims {
      if (sub == null || board == null || role == null) {
        throw new IllegalArgumentException("the claims sub, board and role are required");
      }
      if (sub.isEmpty() || sub.length() > Principal.MAX_NAME_LENGTH) {
        throw new IllegalArgumentException("sub has an invalid length: " + sub.length());
      }
      if (exp < 0 || exp > Instant.MAX.getEpochSecond()) {
        throw new IllegalArgumentException("exp is out of range: " + exp);
      }
    }
  }

  private static final String ALGORITHM = "HmacSHA256";
  private static final int MIN_KEY_BYTES = 32;

  private final SecretKeySpec key;
  private final Codec<Claims> claimsCodec;

  TokenVerifier(String secret, Environment environment) {
    byte[] keyBytes = Codec.STRING.encode(secret);
    if (keyBytes.length < MIN_KEY_BYTES) {
      throw new IllegalArgumentException(
          "the token key has %d bytes; it needs at least %d"
              .formatted(keyBytes.length, MIN_KEY_BYTES));
    }
    key = new SecretKeySpec(keyBytes, ALGORITHM);
    claimsCodec = environment.getJsonCodec(Claims.class);
  }

  /** Returns the claims, or empty if the signature or the claims are invalid. */
  Optional<Claims> verify(String token) {
    String[] parts = token.split("[.]", -1);
    try {
      Base64.Decoder base64 = Base64.getUrlDecoder();
      return parts.length == 3
              && MessageDigest.isEqual(sign(parts[0] + "." + parts[1]), base64.decode(parts[2]))
          ? Optional.of(claimsCodec.decode(base64.decode(parts[1])))
          : Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private byte[] sign(String content) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac.doFinal(Codec.STRING.encode(content));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }
}
