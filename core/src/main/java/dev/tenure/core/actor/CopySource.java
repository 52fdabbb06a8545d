package dev.tenure.core.actor;

import dev.tenure.api.Position;
import dev.tenure.core.endpoint.Invocation;
import dev.tenure.core.endpoint.InvocationResult;
import dev.tenure.core.state.Operation;
import dev.tenure.core.state.StateSnapshot;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves one piece of a copy. All pieces come from the snapshot that the first request pinned.
 *
 * @param position the snapshot's position, or null in the first request
 */
record CopySource(Exchange exchange, @Nullable Position position, String startKey)
    implements CallHandler {
  static final String OPERATION = "copy";

  /** Pieces of a copy are larger than those for a socket, because each costs a round trip. */
  private static final int PIECE_SIZE_FACTOR = 8;

  record Piece(Position position, int schemaVersion, List<Operation.Put> puts, boolean isLast) {
    static Piece decode(byte[] encoded) {
      var reader = new ByteReader(encoded);
      Position position = reader.readPosition();
      int schemaVersion = (int) reader.readVarint();
      var puts = new ArrayList<Operation.Put>();
      while (reader.readBoolean()) {
        puts.add(new Operation.Put(reader.readString(), reader.readBytes()));
      }
      return new Piece(position, schemaVersion, puts, reader.readBoolean());
    }
  }

  static Invocation.Call createCall(@Nullable Position position, String startKey) {
    var writer = new ByteWriter().writeBoolean(position != null);
    if (position != null) {
      writer.writePosition(position);
    }
    return new Invocation.Call(OPERATION, writer.writeString(startKey).toByteArray(), true);
  }

  static CopySource read(Exchange exchange, ByteReader reader) {
    Position position = reader.readBoolean() ? reader.readPosition() : null;
    return new CopySource(exchange, position, reader.readString());
  }

  @Override
  public void run(ObjectRuntime runtime) {
    StateSnapshot current = runtime.getState().snapshot();
    runtime.emit(actor -> servePiece(actor, current));
  }

  private void servePiece(Actor actor, StateSnapshot current) {
    boolean isCurrent = position == null || position.equals(current.getPosition());
    StateSnapshot snapshot = isCurrent ? current : actor.getPinnedSnapshots().find(position);
    if (snapshot == null) {
      String message = actor.getOwned().getId() + " no longer holds the state that is being copied";
      exchange.finish(
          new InvocationResult.Failed(HostError.of(ErrorCode.UNAVAILABLE, message), null));
      return;
    }
    actor.getPinnedSnapshots().pin(snapshot);
    int pieceBytes = actor.getHost().getConfig().pieceBytes() * PIECE_SIZE_FACTOR;
    actor
        .getHost()
        .getScheduler()
        .runInBackground(
            () -> encodePiece(snapshot, pieceBytes),
            piece -> exchange.finish(Exchange.createAnswer(piece, snapshot.getPosition())));
  }

  private byte[] encodePiece(StateSnapshot snapshot, int pieceBytes) {
    var writer = new ByteWriter().writePosition(snapshot.getPosition());
    writer.writeVarint(snapshot.getSchemaVersion());
    var entries = snapshot.scan(startKey, null, false);
    while (entries.hasNext()) {
      var entry = entries.next();
      writer.writeBoolean(true).writeString(entry.key()).writeBytes(entry.value());
      if (writer.size() >= pieceBytes) {
        break;
      }
    }
    return writer.writeBoolean(false).writeBoolean(!entries.hasNext()).toByteArray();
  }
}
