package dev.tenure.cli.history;

import static java.util.stream.Collectors.toSet;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.admin.OwnerOptions;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ObjectIdConverter;
import dev.tenure.cli.common.Output;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.LegacySalvage;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.node.common.OperatorException;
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

/**
 * Shows the writes that were salvaged after a declared loss (R11), and applies or discards kept
 * ones.
 */
@Command(
    name = "salvage",
    description = "List writes that were salvaged after a loss, or apply or discard the kept ones.")
public final class SalvageCommand implements Callable<Integer> {
  private enum Status {
    /** It is in the history, or has been applied as a new write. */
    APPLIED,
    KEPT,
    /** The object cannot be read, or an import may have applied the write. */
    UNKNOWN,
    /** This run has erased it. */
    DISCARDED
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

  @Option(
      names = "--discard",
      description = "Erase the writes at --position that are not applied. It cannot be undone.")
  private boolean discardsWrites;

  private List<PositionRange> selection = List.of();
  private int exitCode;

  @Override
  public Integer call() throws InterruptedException {
    checkOptions();
    selection = positions.stream().map(PositionRange::parse).toList();
    try (var session = BucketSession.open(bucket)) {
      var segments = new LegacySalvage(session.getStore(), id == null);
      var salvage = new SalvageStore(session.getStore(), segments);
      if (id != null) {
        session.selectObjects(List.of(id));
        checkSelection(session, salvage, id);
        if (appliesWrites) {
          applyWrites(id);
        }
      }
      session
          .<List<String>>await(
              callback -> segments.visitSegments((_, onDone) -> onDone.run(), callback))
          .forEach(this::reportError);
      try (Output.Listing listing = output.startListing()) {
        for (ObjectKey key :
            id == null ? session.await(salvage::listObjectKeys) : Set.of(ObjectKey.of(id))) {
          List<Item> items = readItems(session, salvage, key);
          for (Item item : discardsWrites ? discardWrites(session, salvage, key, items) : items) {
            printItem(listing, item);
          }
        }
      }
      return exitCode;
    }
  }

  private void checkOptions() {
    if (isForced && !appliesWrites) {
      throw new IllegalArgumentException("--force needs --apply");
    }
    if (discardsWrites && (appliesWrites || positions.isEmpty())) {
      throw new IllegalArgumentException("--discard needs --position, and excludes --apply");
    }
    if (id == null && (appliesWrites || !positions.isEmpty())) {
      throw new IllegalArgumentException(
          (appliesWrites ? "--apply" : "--position") + " needs a TYPE/NAME");
    }
  }

  private void checkSelection(BucketSession session, SalvageStore salvage, ObjectId objectId) {
    List<WriteRecord> records =
        selection.isEmpty() ? List.of() : readWrites(session, salvage, ObjectKey.of(objectId));
    for (PositionRange range : selection) {
      if (records.stream().map(WriteRecord::position).noneMatch(range::containsPosition)) {
        throw new OperatorException(objectId + " has no salvaged write at " + range);
      }
    }
  }

  private void applyWrites(ObjectId objectId) throws InterruptedException {
    owner.runCommand(
        objectId,
        (isForced ? "force-salvage" : "salvage") + (selection.isEmpty() ? "" : "-positions"),
        selection.isEmpty() ? Map.of() : Map.of("positions", String.join(",", positions)));
  }

  private static List<Item> discardWrites(
      BucketSession session, SalvageStore salvage, ObjectKey key, List<Item> items) {
    List<Position> discarded =
        items.stream()
            .filter(item -> item.status != Status.APPLIED)
            .map(item -> Position.parse(item.write.position()))
            .toList();
    session.requireCluster();
    session.<List<Boolean>>read(callback -> salvage.discardWrites(key, discarded, callback));
    return items.stream()
        .map(
            item ->
                item.status == Status.APPLIED
                    ? item
                    : new Item(item.object, Status.DISCARDED, item.write))
        .toList();
  }

  private void printItem(Output.Listing listing, Item item) {
    listing.add(item, "%-7s %s  %s".formatted(item.status, item.object, item.write.describe()));
    if (appliesWrites && item.status == Status.KEPT) {
      reportError(
          "%s: the write %s is not applied, because its alarm or task may have run again; name it with --position, and --apply --force or --discard"
              .formatted(item.object, item.write.position()));
    }
  }

  private List<WriteRecord> readWrites(BucketSession session, SalvageStore salvage, ObjectKey key) {
    List<WriteRecord> records = session.read(callback -> salvage.readObjectWrites(key, callback));
    return records.stream()
        .filter(record -> PositionRange.isSelected(selection, record.position()))
        .toList();
  }

  private List<Item> readItems(BucketSession session, SalvageStore salvage, ObjectKey key) {
    var records = new ArrayList<WriteRecord>();
    try {
      records.addAll(readWrites(session, salvage, key));
      return records.isEmpty()
          ? List.of()
          : session.readObjectOrTombstone(key, object -> createItems(session, object, records));
    } catch (BucketSession.HistoryException e) {
      String name = id == null ? session.readObjectName(key) : id.toString();
      reportError(name + ": " + e.getMessage());
      return records.stream()
          .map(record -> new Item(name, Status.UNKNOWN, WriteView.create(record)))
          .toList();
    }
  }

  private List<Item> createItems(
      BucketSession session, StoredObject object, List<WriteRecord> records) {
    if (object.head().equals(Head.ABSENT)) {
      throw new BucketSession.HistoryException(
          "the head is missing; run 'tenure repair', or recover the object from a backup");
    }
    if (object.head().isTombstone()) {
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
      if (!PurgeMarks.isPurged(state, record)) {
        boolean isApplied =
            !lostPositions.contains(record.position()) || SalvageMarks.isApplied(state, record);
        Status status =
            isApplied
                ? Status.APPLIED
                : lost.isPossiblyImported(state, record) ? Status.UNKNOWN : Status.KEPT;
        items.add(new Item(String.valueOf(object.head().id()), status, WriteView.create(record)));
      }
    }
    if (!discardsWrites && items.stream().anyMatch(item -> item.status == Status.UNKNOWN)) {
      reportError(
          object.head().id()
              + ": the imported export does not say whether it has the UNKNOWN writes");
    }
    return items;
  }

  private void reportError(String message) {
    exitCode = 1;
    Objects.requireNonNull(command).commandLine().getErr().println(message);
  }
}
