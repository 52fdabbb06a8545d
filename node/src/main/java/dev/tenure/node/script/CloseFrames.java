package dev.tenure.node.script;

import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import tools.jackson.core.JsonGenerator;

/**
 * Carries a client's close code to a script as the socket's last message. That is a text which
 * starts with a byte that UTF-8 does not have, so no client can send it.
 */
public final class CloseFrames {
  public static final int NO_STATUS = 1005;
  public static final int ABNORMAL = 1006;

  private static final byte MARKER = (byte) 0xff;

  private CloseFrames() {}

  public static PlainMessage encode(int statusCode, String reason) {
    var writer = new ByteWriter().writeByte(MARKER).writeVarint(statusCode).writeString(reason);
    return new PlainMessage(writer.toByteArray(), true);
  }

  static boolean isCloseFrame(PlainMessage message) {
    return message.isText() && message.payload().length > 0 && message.payload()[0] == MARKER;
  }

  static void writeProperties(JsonGenerator json, PlainMessage message) {
    var reader = new ByteReader(message.payload(), 1, message.payload().length - 1);
    long statusCode = reader.readVarint();
    json.writeNumberProperty("code", statusCode)
        .writeStringProperty("reason", reader.readString())
        .writeBooleanProperty("wasClean", statusCode != ABNORMAL);
  }
}
