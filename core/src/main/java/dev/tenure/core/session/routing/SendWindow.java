package dev.tenure.core.session.routing;

import dev.tenure.core.model.AdmissionWindow;
import dev.tenure.wire.ClientFrame.Send;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The flow control of one {@code tenure.v1} socket. It times Sends through the owner and back
 * through the output stage, so that every queue inside the cluster counts and the client's network
 * does not, and announces the resulting window in Window frames.
 *
 * <p>Invariant: a Send exceeds the window only if the client had received that window when it sent
 * it. A client that obeys Window frames therefore never has to send anything twice.
 *
 * <p>Thread: the shard.
 */
final class SendWindow {
  /** Covers a user who draws at 30 Hz, at more than twice the default target. */
  static final int INCREMENT = 8;

  private static final int MAX_RETRY_DOUBLINGS = 4;

  private record TimedSend(long number, AdmissionWindow.Sample sample) {}

  private final RoutingContext context;
  private final Consumer<ServerFrame> sendFrame;
  private final AdmissionWindow window;

  /** A subset of the Sends that the session holds, in order. */
  private final Deque<TimedSend> timedSends = new ArrayDeque<>(2);

  private int announcedSize = AdmissionWindow.MAX_SIZE;
  private long answeredThrough;

  /** The largest size that the client may have used for the Sends that arrive now. */
  private int enforcedSize = AdmissionWindow.MAX_SIZE;

  /** The same, for Sends that report more confirmations than {@link #nextEnforcedAfterNumber}. */
  private int nextEnforcedSize = AdmissionWindow.MAX_SIZE;

  private long nextEnforcedAfterNumber;

  private int consecutiveRefusalCount;

  SendWindow(RoutingContext context, Consumer<ServerFrame> sendFrame) {
    this.context = context;
    this.sendFrame = sendFrame;
    window = new AdmissionWindow(context.config.queueDelayTarget(), INCREMENT, getNowNanos());
  }

  /** Counts from the client's side, which includes the Sends that have not reached the shard. */
  static long countOutstanding(Send send, int heldCount) {
    return Math.max(send.number() - send.confirmedThrough(), heldCount + 1);
  }

  /** {@code heldCount} Sends precede {@code send} at this gateway. */
  boolean tryAdmit(Send send, int heldCount) {
    if (send.confirmedThrough() > nextEnforcedAfterNumber) {
      enforcedSize = nextEnforcedSize;
      nextEnforcedSize = announcedSize;
      nextEnforcedAfterNumber = answeredThrough;
    }
    if (enforcedSize == AdmissionWindow.MAX_SIZE
        || heldCount < INCREMENT
        || countOutstanding(send, heldCount) <= enforcedSize) {
      return true;
    }
    // Its samples follow its pauses, when the queue is short, and would earn it too large a share.
    window.limitSize(announcedSize * 3 / 4, getNowNanos());
    announceSize();
    return false;
  }

  /** Reports a Send that is about to be forwarded to an owner. */
  void handleForwarded(Send send, int heldCount) {
    long outstandingCount = countOutstanding(send, heldCount);
    AdmissionWindow.Sample sample =
        window.observeRequest(outstandingCount)
            ? window.startSampleIfDue(getNowNanos(), outstandingCount)
            : null;
    if (sample != null) {
      timedSends.addLast(new TimedSend(send.number(), sample));
      announceSize();
    }
  }

  void handleAnswered(long number) {
    answeredThrough = Math.max(answeredThrough, number);
    consecutiveRefusalCount = 0;
    while (!timedSends.isEmpty() && timedSends.getFirst().number() <= number) {
      AdmissionWindow.Sample sample = timedSends.removeFirst().sample();
      window.finishSample(sample, getNowNanos(), context.cluster.getMembers().size());
      announceSize();
    }
  }

  /** A queue was full after {@code heldCount} Sends. The client must not resend all the others. */
  void handleQueueFull(int heldCount) {
    discardSamples();
    window.limitSize(heldCount / 2, getNowNanos());
    announceSize();
  }

  /** Counts a refusal, and returns a delay that grows until the next Send is answered. */
  long drawRetryAfterMillis() {
    long baseMillis = InputBudget.EXHAUSTED.retryAfterMillis();
    int doublingCount = Math.min(consecutiveRefusalCount++, MAX_RETRY_DOUBLINGS);
    long maxMillis = baseMillis << doublingCount;
    return doublingCount == 0 ? baseMillis : context.random.nextLong(maxMillis / 2, maxMillis);
  }

  /** The held Sends will not be answered by the queue that they entered. */
  void discardSamples() {
    timedSends.clear();
  }

  private void announceSize() {
    int size = window.getSize();
    if (size == announcedSize) {
      return;
    }
    if (announcedSize == AdmissionWindow.MAX_SIZE) {
      context.events.recordEvent("session_throttled");
    }
    enforcedSize = Math.max(enforcedSize, size);
    nextEnforcedSize = Math.max(nextEnforcedSize, size);
    announcedSize = size;
    sendFrame.accept(new ServerFrame.Window(size));
  }

  private long getNowNanos() {
    return context.scheduler.getMonotonicNanos();
  }
}
