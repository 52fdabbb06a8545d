package dev.tenure.core.object.salvage;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the lost requests of several transactions that their clients have sent again. Only the
 * first and the last transaction of a request store its key (R16).
 */
final class ResentRequests {
  private record Request(String principal, String key) {}

  /** The lost records of a request are after {@code first}, and not after {@code last}. */
  private record Span(String principal, Position first, Position last) {
    boolean contains(WriteRecord record) {
      // Release 0.3.0 logged a script's later transactions under the system principal.
      return (record.principal().equals(principal)
              || record.principal().equals(Principal.SYSTEM.name()))
          && Positions.WRITE_ORDER.compare(first, record.position()) < 0
          && Positions.WRITE_ORDER.compare(record.position(), last) <= 0;
    }
  }

  private final Map<Request, Span> lostSpans = new HashMap<>();
  private final Set<Span> resentSpans = new HashSet<>();

  ResentRequests(List<WriteRecord> lostRecords) {
    for (WriteRecord record : lostRecords) {
      Position position = record.position();
      for (Operation operation : record.operations()) {
        if (operation instanceof Operation.IdempotentRequest(String key, byte[] response)) {
          var request = new Request(record.principal(), removeAnswerSuffix(key));
          if (response.length == 0) {
            lostSpans.put(
                request,
                new Span(
                    record.principal(), position, new Position(position.epoch(), Long.MAX_VALUE)));
          } else {
            lostSpans.computeIfPresent(
                request, (_, span) -> new Span(span.principal, span.first, position));
          }
        }
      }
    }
  }

  boolean isEmpty() {
    return lostSpans.isEmpty();
  }

  /** Adds a record of the history that salvage has not written. */
  void addRecord(WriteRecord record) {
    for (Operation operation : record.operations()) {
      if (operation instanceof Operation.IdempotentRequest request) {
        Span span = lostSpans.get(new Request(record.principal(), request.key()));
        if (span != null) {
          resentSpans.add(span);
        }
      }
    }
  }

  /** Whether {@code lost} is the last transaction of a resent request. */
  boolean isAnswer(WriteRecord lost) {
    return resentSpans.stream().anyMatch(span -> span.last.equals(lost.position()));
  }

  /** Whether {@code lost} may be a middle transaction of a resent request. */
  boolean mayBeContinuation(WriteRecord lost) {
    return resentSpans.stream().anyMatch(span -> span.contains(lost)) && isUnidentified(lost);
  }

  /** Whether {@code lost} names no request, message, task or alarm. */
  static boolean isUnidentified(WriteRecord lost) {
    return AlarmRuns.findFiredAlarm(lost) == null
        && lost.operations().stream().noneMatch(ResentRequests::identifiesWork);
  }

  private static boolean identifiesWork(Operation operation) {
    return operation instanceof Operation.IdempotentRequest
        || operation instanceof Operation.ClientMessage
        || AlarmRuns.isMessageOrTaskResult(operation);
  }

  /** An answer that follows an empty marker has a line feed after its key. */
  private static String removeAnswerSuffix(String key) {
    return key.endsWith("\n") ? key.substring(0, key.length() - 1) : key;
  }
}
