package dev.tenure.core.session;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The State frames of one snapshot under some prefixes. Each piece is encoded when its first reader
 * needs it.
 *
 * <p>Invariant: pieces are retained only while the state is shared or has several readers, and then
 * its whole size is reserved.
 *
 * <p>Thread: the loop.
 */
final class EncodedState {
  private static final long SHARING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int ENTRY_OVERHEAD_BYTES = 8;
  private static final int FRAME_OVERHEAD_BYTES = 40;

  private final SessionContext context;
  private final List<String> prefixes;
  private final StateSnapshot snapshot;

  private int prefixIndex;
  private @Nullable Iterator<Entry> entries;
  private @Nullable Sharing sharing;
  private int readerCount;
  private long reservedBytes;

  private static final class Piece {
    @Nullable EncodedFrame frame;
    @Nullable Piece next;
  }

  private record Sharing(Piece first, Cancellable expiry, Runnable onEnded) {}

  EncodedState(SessionContext context, List<String> prefixes, StateSnapshot snapshot) {
    this.context = context;
    this.prefixes = prefixes;
    this.snapshot = snapshot;
  }

  /** Admits any number of readers until {@code onEnded} runs. After false, it admits one. */
  boolean tryShare(Runnable onEnded) {
    if (context.isMemoryUnderPressure() || !context.tryReserve(snapshot.getStorageByteSize())) {
      return false;
    }
    reservedBytes = snapshot.getStorageByteSize();
    sharing =
        new Sharing(
            new Piece(), context.scheduler.schedule(SHARING_NANOS, this::stopSharing), onEnded);
    return true;
  }

  void stopSharing() {
    Sharing ended = Objects.requireNonNull(sharing);
    sharing = null;
    ended.expiry().cancel();
    ended.onEnded().run();
    releaseIfUnused();
  }

  Transfer openTransfer() {
    readerCount++;
    return new Transfer() {
      private @Nullable Piece next = sharing == null ? new Piece() : sharing.first();

      @Override
      public int sendPiece(SessionOutput output) {
        Piece piece = Objects.requireNonNull(next);
        int encodedBytes = 0;
        if (piece.frame == null) {
          piece.frame = encodePiece();
          encodedBytes = piece.frame.length();
          piece.next = prefixIndex < prefixes.size() ? new Piece() : null;
        }
        next = piece.next;
        if (reservedBytes > 0) {
          return encodedBytes + output.sendCached(piece.frame, piece.frame);
        }
        output.sendEncoded(piece.frame);
        return encodedBytes;
      }

      @Override
      public boolean isDone() {
        return next == null;
      }

      @Override
      public void close() {
        readerCount--;
        releaseIfUnused();
      }
    };
  }

  private void releaseIfUnused() {
    if (readerCount == 0 && sharing == null) {
      context.release(reservedBytes);
    }
  }

  private EncodedFrame encodePiece() {
    String prefix = prefixes.get(prefixIndex);
    boolean isFirst = entries == null;
    if (entries == null) {
      entries = snapshot.scanPrefix(prefix);
    }
    var piece = new ArrayList<ServerFrame.Entry>();
    int payloadBytes = 0;
    while (payloadBytes + piece.size() * ENTRY_OVERHEAD_BYTES < context.limits.pieceBytes()
        && entries.hasNext()) {
      var entry = entries.next();
      piece.add(new ServerFrame.Entry(entry.key(), entry.value()));
      payloadBytes += entry.key().length() + entry.value().length;
    }
    boolean isLast = !entries.hasNext();
    if (isLast) {
      entries = null;
      prefixIndex++;
    }
    var writer =
        new ByteWriter(
            FRAME_OVERHEAD_BYTES
                + prefix.length()
                + payloadBytes
                + piece.size() * ENTRY_OVERHEAD_BYTES);
    ServerFrameCodec.writeFrame(
        writer,
        new ServerFrame.State(prefix, snapshot.getPosition(), isFirst, isLast, piece),
        payloadBytes);
    return EncodedFrame.read(new ByteReader(writer.getBuffer(), 0, writer.size()));
  }
}
