package dev.tenure.core.session.routing;

import dev.tenure.core.session.admission.AdmissionWindow;
import dev.tenure.core.session.admission.InputBudget;
import dev.tenure.wire.ServerFrame;
import java.util.function.Consumer;

/**
 * Tells a {@code tenure.v1} client its window, its interval and its retry delays, so that the
 * excess waits in the client, where it costs the nodes nothing.
 *
 * <p>Thread: the shard.
 */
final class ClientPacer {
  private static final int MAX_RETRY_DOUBLINGS = 4;

  private final RoutingContext context;
  private final Consumer<ServerFrame> sendFrame;
  private ServerFrame.Window announced = new ServerFrame.Window(AdmissionWindow.MAX_SIZE, 0);
  private int consecutiveRefusalCount;

  /** The channel of the last Ephemeral that was admitted under overload, and its period. */
  private String ephemeralChannel = "";

  private long ephemeralPeriod;

  ClientPacer(RoutingContext context, Consumer<ServerFrame> sendFrame) {
    this.context = context;
    this.sendFrame = sendFrame;
  }

  /**
   * Sends a Window frame if its fields have changed.
   *
   * @param needsInterval whether it has an interval even if the shard is not overloaded
   */
  void announceWindow(int size, boolean needsInterval) {
    var window =
        new ServerFrame.Window(
            size, Math.max(context.admission.getIntervalMillis(), needsInterval ? 1 : 0));
    if (!window.equals(announced)) {
      if (announced.size() == AdmissionWindow.MAX_SIZE && size < announced.size()) {
        context.events.recordEvent("session_throttled");
      }
      announced = window;
      sendFrame.accept(window);
    }
  }

  /** Refuses a repeated Ephemeral of a client that ignores the interval. */
  boolean tryAdmitEphemeral(String channel) {
    long period = context.admission.getEphemeralPeriod();
    boolean isRepeated =
        period > 0 && period == ephemeralPeriod && channel.equals(ephemeralChannel);
    ephemeralPeriod = period;
    ephemeralChannel = channel;
    return !isRepeated;
  }

  void handleAnswered() {
    consecutiveRefusalCount = 0;
  }

  /** Counts a refusal, and returns a delay that grows until the next Send is answered. */
  long drawRetryAfterMillis() {
    long baseMillis = InputBudget.EXHAUSTED.retryAfterMillis();
    int doublingCount = Math.min(consecutiveRefusalCount++, MAX_RETRY_DOUBLINGS);
    long maxMillis = baseMillis << doublingCount;
    return doublingCount == 0 ? baseMillis : context.random.nextLong(maxMillis / 2, maxMillis);
  }
}
