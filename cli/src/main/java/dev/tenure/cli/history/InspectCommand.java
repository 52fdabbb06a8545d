package dev.tenure.cli.history;

import dev.tenure.cli.backup.SourceOptions;
import dev.tenure.cli.common.Output;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateView;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows one object's head and state. */
@Command(name = "inspect", description = "Show an object's owner, history, losses and keys.")
public final class InspectCommand implements Runnable {
  private static final int PREVIEW_LENGTH = 48;

  private record Loss(IncarnationId incarnation, long epoch, String survivingPosition) {}

  private record Key(String key, String position, int bytes, byte[] base64) {}

  private record Report(
      String object,
      String headKey,
      @Nullable IncarnationId owner,
      long epoch,
      String lastPosition,
      String checkpointedPosition,
      String retainedAfter,
      long historyBytes,
      List<Loss> losses,
      String position,
      int schemaVersion,
      int keyCount,
      long stateBytes,
      List<Key> keys) {}

  @Mixin private SourceOptions bucket = new SourceOptions();
  @Mixin private Output output = new Output();

  @Mixin private ObjectArgument argument = new ObjectArgument();

  @Option(
      names = "--at",
      paramLabel = Converters.POINT_LABEL,
      converter = Converters.ToPoint.class,
      description = Converters.POINT_HELP)
  private @Nullable HistoryPoint point;

  @Option(names = "--prefix", paramLabel = "KEY", description = "Only keys that start with this.")
  private String prefix = "";

  @Option(names = "--limit", paramLabel = "N", description = "The most keys to show. Default: 20.")
  private int limit = 20;

  @Override
  public void run() {
    if (limit < 0) {
      throw new IllegalArgumentException("--limit must be >= 0, got " + limit);
    }
    try (var session = bucket.openSession()) {
      ClockCheck.checkPoint(session, point);
      session.selectObjects(List.of(argument.getId()));
      Report report =
          session.readExisting(
              argument.getId(), object -> createReport(object, session.readState(object, point)));
      output.print(report, describe(report).toArray(String[]::new));
    }
  }

  private Report createReport(StoredObject object, ObjectState state) {
    var keys = new ArrayList<Key>();
    StateView storage = CopyMarks.getVisibleStorage(state);
    for (Iterator<Entry> entries = storage.scanPrefix(prefix);
        entries.hasNext() && keys.size() < limit; ) {
      Entry entry = entries.next();
      keys.add(
          new Key(entry.key(), entry.position().toString(), entry.value().length, entry.value()));
    }
    Head head = object.head();
    History history = object.history();
    return new Report(
        String.valueOf(head.id()),
        HistoryKeys.getHeadKey(history.objectKey()),
        head.owner(),
        head.epoch(),
        history.getLast().position().toString(),
        head.getLastPosition().toString(),
        head.manifest().getStart().position().toString(),
        history.estimateBytesAfter(0),
        head.claim().losses().stream()
            .map(
                loss ->
                    new Loss(loss.incarnation(), loss.epoch(), loss.survivingPosition().toString()))
            .toList(),
        state.getPosition().toString(),
        state.getSchemaVersion(),
        storage.getEntryCount(),
        storage.getStorageByteSize(),
        keys);
  }

  /** Returns the start of a value: as text if it is text, and otherwise in hexadecimal. */
  private static String formatPreview(byte[] value) {
    String text = new String(value, StandardCharsets.UTF_8);
    boolean isText = text.chars().noneMatch(unit -> unit == 0 || unit == 0xfffd);
    String full =
        isText
            ? text
            : "0x" + HexFormat.of().formatHex(value, 0, Math.min(value.length, PREVIEW_LENGTH));
    return full.length() <= PREVIEW_LENGTH ? full : full.substring(0, PREVIEW_LENGTH) + "...";
  }

  private static List<String> describe(Report report) {
    var lines = new ArrayList<String>();
    lines.add("object   %s (%s)".formatted(report.object, report.headKey));
    lines.add(
        "owner    %s, epoch %d".formatted(Objects.toString(report.owner, "none"), report.epoch));
    lines.add(
        "history  after %s through %s, checkpointed through %s, %d bytes"
            .formatted(
                report.retainedAfter,
                report.lastPosition,
                report.checkpointedPosition,
                report.historyBytes));
    for (Loss loss : report.losses) {
      lines.add(
          "loss     epoch %d may have lost writes after %s (log %s)"
              .formatted(loss.epoch, loss.survivingPosition, loss.incarnation));
    }
    lines.add(
        "state    at %s: %d keys, %d bytes, schema version %d"
            .formatted(report.position, report.keyCount, report.stateBytes, report.schemaVersion));
    for (Key key : report.keys) {
      String preview = formatPreview(key.base64);
      lines.add("  %s  (%s, %d bytes)  %s".formatted(key.key, key.position, key.bytes, preview));
    }
    return lines;
  }
}
