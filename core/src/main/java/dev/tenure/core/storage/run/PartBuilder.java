package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.Reservation;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.FormatVersion;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Collects the frames of one part at a time, and joins them in steps. A part starts and ends like
 * an {@link dev.tenure.core.bucket.Envelope}, so whatever copies a blob can check it as a whole.
 */
final class PartBuilder {
  private static final byte[] HEADER = {'T', 'N', 'R', 'N', FormatVersion.V6};
  private static final int FRAME_OVERHEAD_BYTES = 32;

  private final RunSession session;
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>();
  private final CRC32C checksum = new CRC32C();
  private byte[] scratch = {};
  private int size = HEADER.length;
  private byte @Nullable [] body;
  private @Nullable Reservation bodyReservation;
  private int joinedBytes;

  PartBuilder(RunSession session) {
    this.session = session;
  }

  /** Returns the offset of the next frame. */
  int getSize() {
    return size;
  }

  /** Returns a reused array of at least {@code minBytes}, or null if the session has failed. */
  byte @Nullable [] tryGetScratch(int minBytes) {
    if (minBytes > scratch.length) {
      if (!session.tryReserve(minBytes - scratch.length)) {
        return null;
      }
      scratch = new byte[minBytes];
    }
    return scratch;
  }

  /** Returns false if the session has failed. */
  boolean tryAppend(Slice frame) {
    if (!session.tryReserve((long) FRAME_OVERHEAD_BYTES + frame.length())) {
      return false;
    }
    frames.add(frame.copyBytes());
    size += frame.length();
    return true;
  }

  /** After DONE, {@link #takePart} returns the part. */
  Step joinFrames() {
    if (body == null) {
      bodyReservation = session.createReservation();
      if (!bodyReservation.tryGrowTo(MemoryBudget.getArrayBytes((long) size + Integer.BYTES))) {
        return session.fail(new RunFailure.MemoryShortage(size));
      }
      body = new byte[size + Integer.BYTES];
      session.addWork(size / 8);
      copyToBody(body, HEADER);
    }
    while (!frames.isEmpty()) {
      if (session.shouldYield()) {
        return Step.YIELD;
      }
      copyToBody(body, frames.getFirst());
      dropFirstFrame();
    }
    ByteWriter.wrap(body).setInt(size, (int) checksum.getValue());
    return Step.DONE;
  }

  RunPart takePart(String key) {
    var part =
        new RunPart(key, Objects.requireNonNull(body), Objects.requireNonNull(bodyReservation));
    body = null;
    bodyReservation = null;
    joinedBytes = 0;
    size = HEADER.length;
    checksum.reset();
    return part;
  }

  void close() {
    while (!frames.isEmpty()) {
      dropFirstFrame();
    }
    session.release(scratch.length);
    scratch = new byte[0];
    if (bodyReservation != null) {
      bodyReservation.release();
    }
  }

  private void dropFirstFrame() {
    session.release((long) FRAME_OVERHEAD_BYTES + frames.removeFirst().length);
  }

  private void copyToBody(byte[] target, byte[] bytes) {
    System.arraycopy(bytes, 0, target, joinedBytes, bytes.length);
    checksum.update(bytes);
    joinedBytes += bytes.length;
    session.addWork(50 + bytes.length / 4);
  }
}
