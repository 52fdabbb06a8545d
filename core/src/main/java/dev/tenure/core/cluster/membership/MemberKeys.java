package dev.tenure.core.cluster.membership;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.Member;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The keys under {@code members/}. A key holds the whole descriptor, so one LIST is enough. */
public final class MemberKeys {
  public static final String PREFIX = "members/";
  private static final String VERSION_PREFIX = PREFIX + "v1/";

  /** Some stores map keys to file names, which are limited to 255 bytes. */
  private static final int MAX_COMPONENT_LENGTH = 200;

  private MemberKeys() {}

  public static String getKey(Member member) {
    var writer = new ByteWriter();
    member.write(writer);
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    var descriptor = new StringBuilder(encoder.encodeToString(writer.toByteArray()));
    for (int index = MAX_COMPONENT_LENGTH;
        index < descriptor.length();
        index += MAX_COMPONENT_LENGTH + 1) {
      descriptor.insert(index, '/');
    }
    return VERSION_PREFIX + descriptor;
  }

  /** Lists the incarnations that are not yet drained. */
  public static void listMembers(BucketClient bucket, Consumer<List<Member>> callback) {
    bucket.listAll(
        PREFIX,
        entries ->
            callback.accept(
                entries.stream().flatMap(entry -> parseKey(entry.key()).stream()).toList()));
  }

  /** Returns the member, or nothing for a key that is not a descriptor of this version. */
  public static Optional<Member> parseKey(String key) {
    if (!key.startsWith(VERSION_PREFIX)) {
      return Optional.empty();
    }
    try {
      String descriptor = key.substring(VERSION_PREFIX.length()).replace("/", "");
      return Optional.of(Member.read(new ByteReader(Base64.getUrlDecoder().decode(descriptor))));
    } catch (IllegalArgumentException | MalformedDataException e) {
      return Optional.empty();
    }
  }
}
