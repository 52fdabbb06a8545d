package dev.tenure.wire;

import dev.tenure.wire.ClientFrame.Ephemeral;
import dev.tenure.wire.ClientFrame.Hello;
import dev.tenure.wire.ClientFrame.Mirror;
import dev.tenure.wire.ClientFrame.Ping;
import dev.tenure.wire.ClientFrame.Query;
import dev.tenure.wire.ClientFrame.Refresh;
import dev.tenure.wire.ClientFrame.Send;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Checks one client frame against {@link Limits}. Clients and the gateway share these checks. */
public final class ClientFrameValidator {
  private ClientFrameValidator() {}

  /** Returns the first limit that {@code frame} violates, or null if it is valid. */
  public static @Nullable HostError findViolation(ClientFrame frame) {
    return switch (frame) {
      case Send send -> checkSend(send);
      case Ephemeral ephemeral -> {
        HostError error = checkText("channel", ephemeral.channel(), Limits.MAX_CHANNEL_BYTES);
        yield error != null
            ? error
            : checkSize(
                "ephemeral payload", ephemeral.payload().length, Limits.MAX_EPHEMERAL_BYTES);
      }
      case Query query -> checkSize("payload", query.payload().length, Limits.MAX_MESSAGE_BYTES);
      case Hello hello -> checkHello(hello);
      case Refresh refresh -> checkText("token", refresh.token(), Limits.MAX_TOKEN_BYTES);
      case Ping _, ClientFrame.Activate _ -> null;
    };
  }

  private static @Nullable HostError checkSend(Send send) {
    long unconfirmedCount = send.number() - send.confirmedThrough();
    if (unconfirmedCount < 1 || unconfirmedCount > Limits.MAX_UNCONFIRMED_SENDS) {
      return HostError.of(
          ErrorCode.PROTOCOL_ERROR,
          "number must exceed confirmedThrough by 1 to %d: number=%d, confirmedThrough=%d"
              .formatted(Limits.MAX_UNCONFIRMED_SENDS, send.number(), send.confirmedThrough()));
    }
    return checkSize("payload", send.payload().length, Limits.MAX_MESSAGE_BYTES);
  }

  private static @Nullable HostError checkHello(Hello hello) {
    if (hello.clientId().isEmpty()) {
      return HostError.of(ErrorCode.PROTOCOL_ERROR, "clientId must not be empty");
    }
    for (Mirror mirror : hello.mirrors()) {
      HostError error = checkText("mirror prefix", mirror.prefix(), Limits.MAX_KEY_BYTES);
      if (error != null) {
        return error;
      }
    }
    HostError error = checkText("clientId", hello.clientId(), Limits.MAX_CLIENT_ID_BYTES);
    if (error == null) {
      error = checkText("previousClientId", hello.previousClientId(), Limits.MAX_CLIENT_ID_BYTES);
    }
    if (error == null && hello.subscriptionTicket() != null) {
      error =
          checkSize(
              "subscriptionTicket", hello.subscriptionTicket().length, Limits.MAX_TICKET_BYTES);
    }
    return error != null ? error : checkText("token", hello.token(), Limits.MAX_TOKEN_BYTES);
  }

  private static @Nullable HostError checkText(String field, String text, int maxBytes) {
    // A UTF-16 code unit takes at most three UTF-8 bytes, so short text needs no encoding.
    return text.length() <= maxBytes / 3
        ? null
        : checkSize(field, text.getBytes(StandardCharsets.UTF_8).length, maxBytes);
  }

  private static @Nullable HostError checkSize(String field, int byteCount, int maxBytes) {
    return byteCount <= maxBytes
        ? null
        : HostError.of(
            ErrorCode.TOO_LARGE,
            "%s has %d bytes; the limit is %d".formatted(field, byteCount, maxBytes));
  }
}
