package dev.tenure.node.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tenure.api.ObjectId;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.node.probe.CheckResult;
import dev.tenure.node.probe.StartupProbe;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's command on one object, as the admin port takes it in a URL.
 *
 * @param callerMillis the caller's wall clock, if it has sent that
 */
public record ObjectCommandRequest(
    ObjectId objectId, ObjectCommand command, @Nullable Long callerMillis) {
  public static final String PATH = "/api/object";
  private static final HistoryPoint LATEST_POINT = new HistoryPoint.AtSequence(Long.MAX_VALUE);
  private static final long CLOCK_TOLERANCE_MILLIS = 50_000;

  /**
   * The result of a command that has succeeded.
   *
   * @param position the end of the object's history after the command
   * @param note what an erasure has left for later
   */
  public record Answer(
      String object,
      String position,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String note) {
    public Answer(String object, String position) {
      this(object, position, null);
    }

    public String appendNote(String summary) {
      return note == null ? summary : summary + "; " + note;
    }
  }

  public boolean purgesWholeHistory() {
    return command.equals(new ObjectCommand.Purge(LATEST_POINT));
  }

  boolean isErasure() {
    return command instanceof ObjectCommand.Purge
        || command instanceof ObjectCommand.Delete
        || command instanceof ObjectCommand.RequestDeletion;
  }

  /** Parses {@code ?object=TYPE/NAME&command=COMMAND[&at=TIME|POSITION][&now=MILLIS]}. */
  public static ObjectCommandRequest parse(URI uri) {
    Map<String, List<String>> parameters = new QueryStringDecoder(uri).parameters();
    ObjectCommand command =
        switch (getParameter(parameters, "command")) {
          case "restore" ->
              new ObjectCommand.Restore(HistoryPoint.parse(getParameter(parameters, "at")));
          case "force-restore" ->
              new ObjectCommand.Restore(HistoryPoint.parse(getParameter(parameters, "at")), true);
          case "purge" ->
              new ObjectCommand.Purge(
                  parameters.containsKey("at")
                      ? HistoryPoint.parse(getParameter(parameters, "at"))
                      : LATEST_POINT);
          case "delete" -> new ObjectCommand.RequestDeletion();
          case "force-delete" -> new ObjectCommand.Delete();
          case "release" -> new ObjectCommand.Release();
          case "salvage" -> new ObjectCommand.ApplySalvage(false);
          case "force-salvage" -> new ObjectCommand.ApplySalvage(true);
          case "salvage-positions" ->
              new ObjectCommand.ApplySalvage(false, parseSelection(parameters));
          case "force-salvage-positions" ->
              new ObjectCommand.ApplySalvage(true, parseSelection(parameters));
          default ->
              throw new IllegalArgumentException(
                  "command must be restore, force-restore, purge, delete, force-delete, release, salvage, force-salvage, salvage-positions or force-salvage-positions");
        };
    return new ObjectCommandRequest(
        ObjectId.parse(getParameter(parameters, "object")),
        command,
        parameters.containsKey("now") ? Long.valueOf(getParameter(parameters, "now")) : null);
  }

  private static List<PositionRange> parseSelection(Map<String, List<String>> parameters) {
    return Stream.of(getParameter(parameters, "positions").split(",", -1))
        .map(PositionRange::parse)
        .toList();
  }

  /**
   * Refuses a selection by time if this machine's clock is outvoted, and neither this machine's
   * clock nor the caller's agrees with it.
   */
  public Optional<HostError> findClockConflict(long stampMillis, long machineMillis) {
    boolean selectsByTime =
        command instanceof ObjectCommand.Restore(HistoryPoint.AtTime _, _)
            || command instanceof ObjectCommand.Purge(HistoryPoint.AtTime _);
    if (!selectsByTime
        || callerMillis == null
        || Math.abs(stampMillis - machineMillis) <= CLOCK_TOLERANCE_MILLIS
        || Math.abs(stampMillis - callerMillis) <= CLOCK_TOLERANCE_MILLIS) {
      return Optional.empty();
    }
    String message =
        ("writes are stamped by the store's clock or the peers', which differs from the caller's by %d s; give a"
                + " position from 'tenure history' instead of a time, and correct the clock")
            .formatted((stampMillis - callerMillis) / 1000);
    return Optional.of(new HostError("clock_conflict", Outcome.REFUSED, message, 0));
  }

  /** Lets a deletion or a purge succeed only if the store keeps no version of the data. */
  public CompletableFuture<ObjectCommand.Result> confirmErasure(
      ObjectCommand.Result result, StartupProbe probe) {
    if (!isErasure() || !(result instanceof ObjectCommand.Done)) {
      return CompletableFuture.completedFuture(result);
    }
    return probe
        .checkErasure()
        .thenApply(
            check -> check.status() == CheckResult.Status.PASS ? result : createFailure(check));
  }

  private ObjectCommand.Result createFailure(CheckResult check) {
    String prefix = "the command has taken effect on " + objectId;
    return new ObjectCommand.Failed(
        check.status() == CheckResult.Status.WARN
            ? new HostError("versions_kept", Outcome.UNKNOWN, prefix + ", but " + check.detail(), 0)
            : HostError.of(
                ErrorCode.OUTCOME_UNKNOWN,
                prefix + ", but the bucket may keep versions of its data: " + check.detail()));
  }

  static String getParameter(Map<String, List<String>> parameters, String name) {
    List<String> values = parameters.getOrDefault(name, List.of());
    if (values.size() != 1) {
      throw new IllegalArgumentException("expected exactly one query parameter " + name);
    }
    return values.getFirst();
  }
}
