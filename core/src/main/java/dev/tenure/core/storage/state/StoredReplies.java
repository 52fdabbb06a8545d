package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Erases the content of the answers in the deduplication tables, for a purge. An entry stays, so
 * that a repeat is still not applied, and an answer without content stays as it is. See
 * docs/internals/formats.md for the layouts.
 *
 * <p>Invariant: erasing also rewrites the entries that are erased already. A replay therefore gives
 * the same state whether or not it starts from a snapshot whose answers were erased earlier.
 */
public final class StoredReplies {
  /** Starts an outcome, before the checksum of its payload. Format version 1 has neither. */
  public static final int OUTCOME_TAG = 3;

  /** Starts an outcome of which a purge keeps the checksum and the flag that follows it. */
  public static final int ERASABLE_OUTCOME_TAG = 4;

  public static final int ERASED_OUTCOME_TAG = 5;

  /** A checksum of all ones without an answer. */
  private static final byte[] ERASED_OUTCOME = {3, -1, -1, -1, -1, -1, -1, -1, -1};

  private StoredReplies() {}

  /** Whether a purge has erased all of {@code outcome}, the stored answer to a client's message. */
  public static boolean isErasedOutcome(byte[] outcome) {
    return Arrays.equals(outcome, ERASED_OUTCOME);
  }

  /** Whether {@code state} holds the content of an answer up to {@code throughSequence}. */
  public static boolean hasContent(StateView state, long throughSequence) {
    for (var scanner = HostTable.REQUESTS.openScanner(state.hostTables); scanner.advance(); ) {
      if (isErasable(scanner, throughSequence)
          && !Arrays.equals(scanner.getBytes(), eraseResponse(scanner))) {
        return true;
      }
    }
    Predicate<StoredOutcome> hasContent =
        outcome ->
            isErasable(outcome, throughSequence)
                && !Arrays.equals(outcome.bytes(), eraseOutcome(outcome.bytes()));
    for (var scanner = HostTable.CLIENTS.openScanner(state.hostTables); scanner.advance(); ) {
      if (((ClientWindow) scanner.getValue()).streamOutcomes().anyMatch(hasContent)) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code state} without that content, for a snapshot that has no parent. */
  public static StateSnapshot copyWithoutContent(StateSnapshot state, long throughSequence) {
    Tree hostTables = state.hostTables.fork();
    eraseContent(hostTables, throughSequence, null);
    return new StateSnapshot(state.values, hostTables, state.getHeader());
  }

  /** The entries get {@code position}, or with null keep theirs. */
  static void eraseContent(Tree hostTables, long throughSequence, @Nullable Position position) {
    for (var scanner = HostTable.REQUESTS.openScanner(hostTables); scanner.advance(); ) {
      if (isErasable(scanner, throughSequence)) {
        hostTables.put(
            scanner.getKey(),
            eraseResponse(scanner),
            position == null ? scanner.getPosition() : position);
      }
    }
    for (var scanner = HostTable.CLIENTS.openScanner(hostTables); scanner.advance(); ) {
      var window = (ClientWindow) scanner.getValue();
      if (window.streamOutcomes().anyMatch(outcome -> isErasable(outcome, throughSequence))) {
        hostTables.put(
            scanner.getKey(),
            window.replaceOutcomes(
                outcome ->
                    isErasable(outcome, throughSequence)
                        ? new StoredOutcome(outcome.position(), eraseOutcome(outcome.bytes()))
                        : outcome),
            position == null ? scanner.getPosition() : position);
      }
    }
  }

  /** Whether {@code outcome} has a layout of format version 4. */
  static boolean keepsFlag(byte[] outcome) {
    return outcome.length > ERASED_OUTCOME.length
        && (outcome[0] == ERASABLE_OUTCOME_TAG || outcome[0] == ERASED_OUTCOME_TAG);
  }

  /** Returns {@code outcome} without a layout of version 4, which an importing cluster may lack. */
  static byte[] convertForExport(byte[] outcome) {
    if (!keepsFlag(outcome)) {
      return outcome;
    } else if (outcome[0] == ERASED_OUTCOME_TAG) {
      return ERASED_OUTCOME;
    }
    byte[] converted = outcome.clone();
    converted[0] = OUTCOME_TAG;
    return converted;
  }

  private static byte[] eraseOutcome(byte[] outcome) {
    if (!keepsFlag(outcome)) {
      return ERASED_OUTCOME;
    }
    byte[] erased = Arrays.copyOf(outcome, ERASED_OUTCOME.length + 1);
    erased[0] = ERASED_OUTCOME_TAG;
    return erased;
  }

  private static byte[] eraseResponse(TreeScanner request) {
    return StoredResponses.eraseContent(request.getBytes(), request.getPosition());
  }

  private static boolean isErasable(TreeScanner request, long throughSequence) {
    return request.getPosition().sequence() <= throughSequence
        && StoredResponses.isErasable(request.getBytes());
  }

  /** A success without a reply is a flag and a checksum, or in format version 1 nothing. */
  private static boolean isErasable(StoredOutcome outcome, long throughSequence) {
    byte[] bytes = outcome.bytes();
    boolean isChecksumOnly = bytes.length == ERASED_OUTCOME.length && bytes[0] == ERASED_OUTCOME[0];
    return outcome.position().sequence() <= throughSequence
        && bytes.length > 0
        && (!isChecksumOnly || isErasedOutcome(bytes));
  }
}
