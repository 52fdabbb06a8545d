package dev.tenure.cli.history;

import static java.util.stream.Collectors.toSet;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ObjectIdConverter;
import dev.tenure.cli.common.Output;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.node.s3.BucketOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Shows the writes that were salvaged after a declared loss (R11), and applies kept ones. */
@Command(
    name = "salvage",
    description =
        "List writes that were salvaged after a loss, or apply those that an object kept.")
public final class SalvageCommand implements Callable<Integer> {
  private enum Status {
    /** It is in the history, or has been applied as a new write. */
    APPLIED,
    KEPT,
    /** The object cannot be read, or an import may have applied the write. */
    UNKNOWN
  }

  private record Item(String object, Status status, WriteView write) {}

  @Spec private @Nullable CommandSpec command;
  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private OwnerOptions owner = new OwnerOptions();
  @Mixin private Output output = new Output();

  @Parameters(
      arity = "0..1",
      paramLabel = "TYPE/NAME",
      converter = ObjectIdConverter.class,
      description = "Default: all objects.")
  private @Nullable ObjectId id;

  @Option(
      names = "--apply",
      description =
          "Apply the object's kept writes on top of its current state, through --admin-url.")
  private boolean appliesWrites;

  @Option(
      names = "--force",
      description = "With --apply, also overwrite what has changed since the loss.")
  private boolean isForced;

  @Option(
      names = "--position",
      paramLabel = "POSITION[-LAST]",
      description = "Only the write at this position, or those of this range. It may be repeated.")
  private List<String> positions = new ArrayList<>();

  private List<PositionRange> selection = List.of();

  @Override
  public Integer call() throws InterruptedException {
    if (isForced && !appliesWrites) {
      throw new IllegalArgumentException("--force needs --apply");
    }
    if (id == null && (appliesWrites || !positions.isEmpty())) {
      throw new IllegalArgumentException(
          (appliesWrites ? "--apply" : "--position") + " needs a TYPE/NAME");
    }
    selection = positions.stream().map(PositionRange::parse).toList();
    try (var session = BucketSession.open(bucket)) {
      if (appliesWrites) {
        owner.runCommand(
            Objects.requireNonNull(id),
            (isForced ? "force-salvage" : "salvage") + (selection.isEmpty() ? "" : "-positions"),
            selection.isEmpty() ? Map.of() : Map.of("positions", String.join(",", positions)));
      }
      return listWrites(session);
    }
  }

  /** Returns the exit code, which is 1 if a write is unknown, or is still kept after --apply. */
  private int listWrites(BucketSession session) {
    int exitCode = 0;
    try (Output.Listing listing = output.startListing()) {
      Map<ObjectKey, List<WriteRecord>> writes =
          session.read(new SalvageStore(session.getStore())::readSalvagedWrites);
      for (var entry : writes.entrySet()) {
        ObjectKey key = entry.getKey();
        if (id != null && !key.equals(ObjectKey.of(id))) {
          continue;
        }
        for (Item item : readItems(session, key, entry.getValue())) {
          listing.add(
              item, "%-7s %s  %s".formatted(item.status, item.object, item.write.describe()));
          if (item.status == Status.UNKNOWN) {
            exitCode = 1;
          } else if (appliesWrites && item.status == Status.KEPT) {
            printError(
                "%s: the write %s is not applied, because its alarm or task may have run again; --position with --force applies it"
                    .formatted(item.object, item.write.position()));
            exitCode = 1;
          }
        }
      }
    }
    return exitCode;
  }

  private List<Item> readItems(BucketSession session, ObjectKey key, List<WriteRecord> records) {
    try {
      return session.readObjectOrTombstone(key, object -> createItems(session, object, records));
    } catch (BucketSession.HistoryException e) {
      String name = id == null ? session.readObjectName(key) : id.toString();
      printError(name + ": " + e.getMessage());
      return records.stream()
          .map(record -> new Item(name, Status.UNKNOWN, WriteView.create(record)))
          .toList();
    }
  }

  private List<Item> createItems(
      BucketSession session, StoredObject object, List<WriteRecord> records) {
    if (object.head().equals(Head.ABSENT)) {
      throw new BucketSession.HistoryException(
          "the head is missing; recover the object from a backup, or open it to continue without its history");
    }
    if (object.head().id() == null) {
      return List.of();
    }
    ObjectState state = session.readState(object, null);
    LostWrites lost =
        session.read(
            callback ->
                LostWrites.select(
                    session.getReader(),
                    object.history(),
                    object.head().claim(),
                    records,
                    callback));
    Set<Position> lostPositions =
        lost.records().stream().map(WriteRecord::position).collect(toSet());
    var items = new ArrayList<Item>();
    for (WriteRecord record : records) {
      Position position = record.position();
      if (position.epoch() > object.head().claim().baseEpoch()
          && PositionRange.isSelected(selection, position)
          && !PurgeMarks.isPurged(state, record)) {
        boolean isApplied =
            !lostPositions.contains(position) || SalvageMarks.isApplied(state, record);
        Status unapplied =
            SalvageMarks.isPossiblyImported(state, record) ? Status.UNKNOWN : Status.KEPT;
        items.add(
            new Item(
                String.valueOf(object.head().id()),
                isApplied ? Status.APPLIED : unapplied,
                WriteView.create(record)));
      }
    }
    if (items.stream().anyMatch(item -> item.status == Status.UNKNOWN)) {
      printError(
          object.head().id()
              + ": the imported export does not say whether it has the UNKNOWN writes");
    }
    return items;
  }

  private void printError(String message) {
    Objects.requireNonNull(command).commandLine().getErr().println(message);
  }
}
