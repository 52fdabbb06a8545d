package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves one piece of a copy. All pieces come from the snapshot that the first request pinned.
 * Unless that is small, its first piece has no entries, and tells the receiver what to reserve.
 *
 * @param position the snapshot's position, or null in the first request
 */
record CopySource(Exchange exchange, @Nullable Position position, String startKey)
    implements CallHandler {
  static final String OPERATION = "copy";

  /** Pieces of a copy are larger than those for a socket, because each costs a round trip. */
  private static final int PIECE_SIZE_FACTOR = 8;

  /** The arrays of a piece's size that its encoding holds at once. */
  private static final int PIECE_COPY_COUNT = 2;

  /** {@code heapBytes} and {@code storageBytes} are the sizes of the whole snapshot. */
  record Header(
      Position position,
      int schemaVersion,
      long heapBytes,
      long storageBytes,
      @Nullable String nextKey) {
    static Header decode(byte[] piece) {
      var reader = new ByteReader(piece);
      reader.skip(reader.readLength());
      return new Header(
          reader.readPosition(),
          (int) reader.readVarint(),
          reader.readVarint(),
          reader.readVarint(),
          reader.hasRemaining() ? reader.readString() : null);
    }
  }

  static List<Operation> decodePuts(byte[] piece) {
    var reader = new ByteReader(piece);
    ByteReader entries = reader.readSlice(reader.readLength());
    var puts = new ArrayList<Operation>();
    while (entries.hasRemaining()) {
      puts.add(new Operation.Put(entries.readString(), entries.readBytes()));
    }
    return puts;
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

  private void servePiece(ActorHandle actor, StateSnapshot current) {
    boolean isCurrent = position == null || position.equals(current.getPosition());
    StateSnapshot snapshot = isCurrent ? current : actor.getPinnedSnapshots().find(position);
    if (snapshot == null) {
      String message = actor.getOwned().getId() + " no longer holds the state that is being copied";
      exchange.finish(
          new InvocationResult.Failed(HostError.of(ErrorCode.UNAVAILABLE, message), null));
      return;
    }

    MemoryAccount memory = actor.getMemory();
    boolean isSmall =
        snapshot.getHeapBytes() <= memory.getBudget().getSmallBytes() / PIECE_COPY_COUNT;
    int pieceBytes =
        position == null && !isSmall ? 0 : actor.getConfig().pieceBytes() * PIECE_SIZE_FACTOR;
    long maxBytes =
        pieceBytes == 0
            ? 0
            : Math.min(snapshot.getHeapBytes(), (long) pieceBytes + Limits.MAX_VALUE_BYTES);
    actor.getPinnedSnapshots().pin(snapshot);
    memory.reserve(
        actor.getOwned().getId(),
        MemoryPurpose.OUTPUT,
        PIECE_COPY_COUNT * maxBytes,
        reservation ->
            actor
                .getScheduler()
                .runInBackground(
                    () -> encodePiece(snapshot, pieceBytes),
                    piece -> {
                      exchange.finish(Exchange.createAnswer(piece, snapshot.getPosition()));
                      reservation.release();
                    }),
        error -> exchange.finish(new InvocationResult.Failed(error, null)));
  }

  private byte[] encodePiece(StateSnapshot snapshot, int pieceBytes) {
    var puts = new ByteWriter();
    var entries = snapshot.scan(startKey, null, false);
    String nextKey = startKey;
    while (puts.size() < pieceBytes && entries.hasNext()) {
      var entry = entries.next();
      puts.writeString(entry.key()).writeBytes(entry.value());
      nextKey = entry.key() + '\0';
    }
    var writer =
        new ByteWriter(puts.size() + 4 * Limits.MAX_KEY_BYTES)
            .writeVarint(puts.size())
            .writeRaw(puts.getBuffer(), 0, puts.size());
    writer.writePosition(snapshot.getPosition()).writeVarint(snapshot.getSchemaVersion());
    writer.writeVarint(snapshot.getHeapBytes()).writeVarint(snapshot.getStorageByteSize());
    return (entries.hasNext() ? writer.writeString(nextKey) : writer).toByteArray();
  }
}
