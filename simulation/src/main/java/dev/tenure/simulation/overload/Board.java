package dev.tenure.simulation.overload;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Storage;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import java.nio.ByteBuffer;

/** Stores each message, and replies with the number of its writes. */
final class Board implements DurableObject {
  private static final String TYPE = "board";
  private static final String COUNT_KEY = "n";

  /** Later strokes replace earlier ones. The first write stays. */
  private static final int STROKE_COUNT = 16;

  private static final int WRITES_PER_ERASURE = 4;

  private final ObjectContext context;
  private final boolean hasViewers;

  private Board(ObjectContext context, boolean hasViewers) {
    this.context = context;
    this.hasViewers = hasViewers;
  }

  /** If {@code hasViewers}, each socket subscribes to the content, and some writes erase one. */
  static Application createApplication(boolean hasViewers) {
    return Application.of(
        new ObjectDefinition(
            TYPE,
            1,
            context -> new Board(context, hasViewers),
            new AccessRule.Public(),
            _ -> new byte[0]));
  }

  static ObjectId getObjectId(int index) {
    return new ObjectId(TYPE, Integer.toString(index));
  }

  static int decodeCount(byte[] encoded) {
    return ByteBuffer.wrap(encoded).getInt();
  }

  @Override
  public void onOpen(Connection connection) {
    if (hasViewers) {
      connection.subscribe("first");
      connection.subscribe("s");
    }
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    Storage storage = context.getStorage();
    int writeCount = storage.get(COUNT_KEY).map(Board::decodeCount).orElse(0) + 1;
    byte[] encoded = ByteBuffer.allocate(Integer.BYTES).putInt(writeCount).array();
    storage.put(COUNT_KEY, encoded);
    storage.put(writeCount == 1 ? "first" : "s" + writeCount % STROKE_COUNT, message.payload());
    if (hasViewers && writeCount % WRITES_PER_ERASURE == 0) {
      storage.delete("s" + (writeCount - 1) % STROKE_COUNT);
    }
    message.reply(encoded);
  }
}
