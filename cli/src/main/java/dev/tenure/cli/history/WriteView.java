package dev.tenure.cli.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tenure.cli.common.Output;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record as the commands print it. Deduplication state and other host state are left out. */
record WriteView(
    String position, String time, String principal, int schemaVersion, List<Change> operations) {
  private static final int MAX_DESCRIBED_CHANGES = 3;

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Change(
      String kind,
      String key,
      @Nullable String endKey,
      @Nullable Long offset,
      byte @Nullable [] base64) {
    Change(String kind, String key, @Nullable String endKey, byte @Nullable [] base64) {
      this(kind, key, endKey, null, base64);
    }
  }

  static WriteView create(WriteRecord record) {
    return new WriteView(
        record.position().toString(),
        Output.formatTime(record.timeMillis()),
        record.principal(),
        record.schemaVersion(),
        record.operations().stream().flatMap(WriteView::toChange).toList());
  }

  String describe() {
    String changes =
        operations.stream()
            .limit(MAX_DESCRIBED_CHANGES)
            .map(
                change ->
                    change.kind
                        + " "
                        + change.key.replace("\0", "\\0")
                        + (change.base64 == null ? "" : " (" + change.base64.length + " bytes)"))
            .collect(Collectors.joining(", "));
    int omittedCount = operations.size() - MAX_DESCRIBED_CHANGES;
    return "%-12s %-24s %s  %s%s"
        .formatted(
            position,
            time,
            principal,
            changes,
            omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }

  private static Stream<Change> toChange(Operation operation) {
    return switch (operation) {
      case Operation.Put put -> Stream.of(new Change("put", put.key(), null, put.value()));
      case Operation.Append append ->
          Stream.of(new Change("append", append.key(), null, append.suffix()));
      case Operation.Overwrite(String key, long offset, byte[] bytes) ->
          Stream.of(new Change("overwrite", key, null, offset, bytes));
      case Operation.Delete delete -> Stream.of(new Change("delete", delete.key(), null, null));
      case Operation.DeleteRange range ->
          Stream.of(new Change("deleteRange", range.startKey(), range.endKey(), null));
      case Operation.SetAlarm alarm ->
          Stream.of(new Change("setAlarm", alarm.name(), null, alarm.payload()));
      case Operation.DeleteAlarm alarm ->
          Stream.of(new Change("deleteAlarm", alarm.name(), null, null));
      case Operation.SystemPut _ when LifecycleMarks.isDeletion(operation) ->
          Stream.of(new Change("deleteObject", "", null, null));
      default -> Stream.empty();
    };
  }
}
