package dev.tenure.core.object.actor;

import dev.tenure.core.object.model.CrashMarker;
import dev.tenure.core.object.turn.Work;
import java.util.Arrays;
import java.util.List;

/**
 * Lets a {@link CrashGuard} count the crashes of requests and calls that differ in each attempt.
 * See journal/decisions/varying-crashes.md.
 *
 * <p>It counts the consecutive crashes during any request's handler, and a crash at any other
 * moment ends the count. A busy object is often in such a handler, so from the second crash its
 * requests start after the guard's random delay, and an unrelated crash then rarely meets one.
 */
final class RequestSuspicion {
  static final int CRASHES_BEFORE_DELAY = 2;
  static final int CRASHES_BEFORE_QUARANTINE = 4;

  /** In an attempt while a request's handler may be running. It is part of the stored format. */
  static final int RUNNING_MARK = 0x52455131;

  /** Keeps an attempt stored after its work has finished. It is part of the stored format. */
  private static final int IDLE_MARK = 0x52455130;

  private RequestSuspicion() {}

  static boolean hasRequest(Work[] batch) {
    return Arrays.stream(batch).anyMatch(Work::isRequest);
  }

  /** Returns the last of {@code crashes}, which ascend by time, that all interrupted a request. */
  static List<CrashMarker.Attempt> selectLatestRun(List<CrashMarker.Attempt> crashes) {
    return crashes.reversed().stream()
        .takeWhile(crash -> crash.fingerprints().contains(RUNNING_MARK))
        .toList()
        .reversed();
  }

  /** Returns the marks of an attempt that follows {@code latestRun}. */
  static List<Integer> computeMarks(Work[] batch, List<CrashMarker.Attempt> latestRun) {
    if (latestRun.isEmpty()) {
      return hasRequest(batch) ? List.of(RUNNING_MARK) : List.of();
    }
    return hasRequest(batch) ? List.of(IDLE_MARK, RUNNING_MARK) : List.of(IDLE_MARK);
  }
}
