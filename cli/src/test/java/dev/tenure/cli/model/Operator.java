package dev.tenure.cli.model;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.model.CommandProcess.Result;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.port.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs the real commands, and tells the model what each may do while it runs, and what its exit
 * code promises. Several coroutines may use one instance.
 */
final class Operator {
  /** A node gives a command up after 60 s, and a bucket write can land 30 s late. */
  private static final long OWNER_COMMAND_NANOS = Duration.ofSeconds(60).toNanos();

  private static final Pattern BATCH_ADVICE = Pattern.compile("abort-batch [0-9a-f-]+");

  private static final long LATE_WRITE_NANOS = Duration.ofSeconds(31).toNanos();

  /** An {@code import} or a {@code restore-backup}, which creates the objects of {@code cut}. */
  private record Creation(String commandLine, Cut cut) {}

  private final Deployment deployment;
  private final World world;
  private final ReferenceModel model;
  private final Clients clients;
  private final EventLog log;
  private final Path directory;
  private final boolean killsCommands;
  private final Map<Operation, Runnable> commands = new EnumMap<>(Operation.class);
  private final Map<Cut, String> exports = new LinkedHashMap<>();
  private final NavigableMap<Long, Cut> generations = new TreeMap<>();
  private final Set<Creation> unfinishedCreations = new LinkedHashSet<>();
  private int fileCount;

  Operator(
      Deployment deployment,
      ReferenceModel model,
      Clients clients,
      EventLog log,
      Set<Operation> operations,
      Path directory) {
    this.deployment = deployment;
    this.world = deployment.world;
    this.model = model;
    this.clients = clients;
    this.log = log;
    this.directory = directory;
    killsCommands = operations.contains(Operation.KILL_COMMAND);
    commands.put(Operation.DELETE, () -> deleteObject(drawObject(), false));
    commands.put(Operation.FORCE_DELETE, () -> deleteObject(drawObject(), true));
    commands.put(Operation.PURGE, () -> purgeObject(drawObject()));
    commands.put(Operation.RESTORE, () -> restoreObject(drawObject()));
    commands.put(Operation.EXPORT, this::exportObjects);
    commands.put(Operation.IMPORT, this::importObjects);
    commands.put(Operation.BACKUP, this::backUpCluster);
    commands.put(Operation.RECOVER, this::recoverObjects);
    commands.put(Operation.SALVAGE, () -> processSalvage());
    commands.put(
        Operation.REPAIR,
        () -> repairObject(drawObject(), world.drawChance(0.4), drawWaitCount(30)));
    commands.put(Operation.COLLECT, this::collectGarbage);
    commands.put(Operation.ABORT_BATCH, this::abortBatches);
    commands.keySet().retainAll(operations);
  }

  void runRandomCommand() {
    if (!commands.isEmpty()) {
      world.drawElement(List.copyOf(commands.values())).run();
    }
  }

  /** Runs each creation again whose last run has failed. */
  void resumeCreations() {
    List.copyOf(unfinishedCreations)
        .forEach(each -> runCreation(each, CommandProcess.NEVER_KILLED, null));
  }

  /** Follows the advice of {@code status} for each unfinished batch. */
  void abortBatches() {
    BATCH_ADVICE
        .matcher(deployment.runCommand("status").output())
        .results()
        .map(MatchResult::group)
        .distinct()
        .forEach(deployment::runCommand);
  }

  /** Checks that a cluster without faults and problems has a backup. */
  void checkBackup() {
    String replacements =
        model.getObjects().stream()
            .filter(
                object ->
                    object.mayBeDamaged(new Interval(0))
                        || object.hasChange(new Interval(0), Change.DiskLoss.class::isInstance))
            .map(object -> " --replace " + object.getId())
            .collect(Collectors.joining());
    deployment.requireSuccess(
        "backup --backup-bucket "
            + Deployment.BACKUP_URL
            + " --keep-generations 1000"
            + replacements);
  }

  /** Checks that a cluster which is restored from the latest known generation equals it. */
  void checkClusterRestore() {
    if (generations.isEmpty()) {
      return;
    }
    String target = "--bucket s3://restored/production";
    deployment.requireSuccess(formatRecovery(generations.lastKey(), target));
    Cut expected = generations.lastEntry().getValue();
    String export = deployment.requireSuccess("export " + target).output();
    Cut actual = Cut.parse("the restored cluster", expected.interval(), export, model);
    for (ObjectModel object : model.getObjects()) {
      State state = actual.getLine(object.getId()).state();
      State backedUp = expected.getLine(object.getId()).state();
      if (backedUp.isDeleting() && !state.isDeleting()) {
        // A restore omits a deletion that is stamped after the generation's start.
        model.checkCut(actual);
      } else if (!state.equals(backedUp)) {
        throw new Violation(
            "cut", "%s is restored as %s from %s", object.getId(), state, expected.source());
      }
    }
    if (deployment
            .requireSuccess("verify --json " + target)
            .parseOutput()
            .get("objectsWithoutWitness")
            .asLong()
        > 0) {
      throw new Violation("damaged", "the restored cluster lacks a witness");
    }
    log.countPath("cluster_restored");
  }

  void repairObject(ObjectModel object, boolean acceptsLoss, int waitCount) {
    var interval = new Interval(world.getNowNanos());
    if (acceptsLoss) {
      object.recordChange(new Change.AcceptedLoss(interval));
    }
    String commandLine = "repair " + object.getId() + (acceptsLoss ? " --accept-loss" : "");
    Result result = deployment.runCommand(commandLine, waitCount);
    interval.closeAt(world.getNowNanos() + (result.isSuccess() ? 0 : LATE_WRITE_NANOS));
    if (result.isSuccess()) {
      object.recordRepair(interval);
    }
  }

  boolean deleteObject(ObjectModel object, boolean isForced) {
    var interval = new Interval(world.getNowNanos());
    object.recordChange(new Change.Deletion(interval));
    if (isForced) {
      object.recordChange(new Change.AcceptedLoss(interval));
    }
    String commandLine = "delete " + object.getId() + (isForced ? " --force" : "");
    if (!runOnOwner(object, commandLine, interval, drawWaitCount(1)).isSuccess()) {
      return false;
    }
    object.recordDeletion(interval);
    object.recordRepair(interval);
    checkHeadErasure(object);
    return true;
  }

  private void purgeObject(ObjectModel object) {
    boolean isCurrent = world.drawChance(0.5);
    Optional<Observation> start = isCurrent ? clients.read(object) : drawPosition(object);
    String point = isCurrent || start.isEmpty() ? "now" : start.get().position().toString();
    var interval = new Interval(world.getNowNanos());
    object.recordChange(new Change.Purge(interval));
    String commandLine = "purge %s --before %s".formatted(object.getId(), point);
    if (runOnOwner(object, commandLine, interval, drawWaitCount(1)).isSuccess()
        && start.isPresent()) {
      clients.read(object).ifPresent(next -> object.recordPurge(interval, start.get(), next));
      checkHeadErasure(object);
    }
  }

  /** Other keys may be in flight or held by a backup, so the end of the run checks those. */
  private void checkHeadErasure(ObjectModel object) {
    if (!object.mayBeDamaged(new Interval(world.getNowNanos()))) {
      model.checkErasure(object, deployment.fleet.getBucket(), key -> key.startsWith("heads/"));
    }
  }

  private void restoreObject(ObjectModel object) {
    Observation target = drawPosition(object).orElse(null);
    if (target == null || target.state().isDeleting()) {
      return;
    }
    var interval = new Interval(world.getNowNanos());
    object.recordChange(new Change.Restore(interval, target.state()));
    String commandLine = "restore %s --json --at %s".formatted(object.getId(), target.position());
    Result result = runOnOwner(object, commandLine, interval, drawWaitCount(1));
    if (result.isSuccess()) {
      var position = Position.parse(result.parseOutput().get("position").asString());
      object.checkObservation(new Observation("the restore", target.state(), position, interval));
    }
  }

  private void processSalvage() {
    var listing = new Interval(world.getNowNanos());
    List<SalvageItem> items =
        SalvageItem.parseListing(deployment.runCommand("salvage --json"), model).stream()
            .filter(SalvageItem::isKept)
            .toList();
    listing.closeAt(world.getNowNanos());
    items.forEach(
        each -> model.getObject(each.write().objectId()).recordKeptWrite(each.write(), listing));
    if (items.isEmpty()) {
      applySalvage(drawObject(), "");
      return;
    }
    SalvageItem item = world.drawElement(items);
    ObjectModel object = model.getObject(item.write().objectId());
    if (world.drawChance(0.15)) {
      discardSalvage(object, item);
    } else if (applySalvage(object, world.drawChance(0.25) ? "--position " + item.position() : "")
        .isSuccess()) {
      log.countPath("kept_write_applied");
      clients.read(object).ifPresent(read -> object.checkSalvaged(item.write(), listing, read));
    }
  }

  private void discardSalvage(ObjectModel object, SalvageItem item) {
    object.recordDiscardRequest(item.write());
    deployment.runCommand(
        "salvage %s --discard --position %s".formatted(object.getId(), item.position()),
        drawWaitCount(10));
  }

  private Result applySalvage(ObjectModel object, String selection) {
    // With --position, --force also applies work that may have run again.
    boolean isForced = selection.isEmpty() && world.drawChance(0.6);
    var interval = new Interval(world.getNowNanos());
    if (isForced && object.maySalvage(Write.Kind.DELETE, 0)) {
      object.recordChange(new Change.Deletion(interval));
    }
    if (object.maySalvage(Write.Kind.PURGE, 0)) {
      object.recordChange(new Change.Purge(interval));
    }
    object.recordSalvage(interval);
    String commandLine =
        "salvage %s --apply %s %s".formatted(object.getId(), selection, isForced ? "--force" : "");
    return runOnOwner(object, commandLine, interval, drawWaitCount(4));
  }

  private void collectGarbage() {
    deployment.runCommand(
        world.drawChance(0.3) ? "collect --retention 10s" : "collect", drawWaitCount(20));
  }

  private Result runOnOwner(
      ObjectModel object, String commandLine, Interval interval, int waitCount) {
    Result result = deployment.runCommand(commandLine, waitCount);
    interval.closeAt(
        world.getNowNanos() + (result.isSuccess() ? 0 : OWNER_COMMAND_NANOS + LATE_WRITE_NANOS));
    if (result.isRefused()) {
      object.withdrawChanges(interval);
    }
    return result;
  }

  private void exportObjects() {
    var interval = new Interval(world.getNowNanos());
    Result result = deployment.runCommand("export", drawWaitCount(40));
    interval.closeAt(world.getNowNanos());
    if (result.isSuccess()) {
      Cut cut = Cut.parse("the export", interval, result.output(), model);
      model.checkCut(cut);
      if (!cut.lines().isEmpty()) {
        exports.put(cut, result.output());
      }
    }
  }

  private void backUpCluster() {
    var commandLine = new StringBuilder("backup --json --backup-bucket " + Deployment.BACKUP_URL);
    boolean isComplete = world.drawChance(0.85);
    commandLine.append(isComplete ? "" : " --allow-incomplete");
    for (ObjectModel object : model.getObjects()) {
      if (object.mayBeDamaged(new Interval(0))
          && world.drawChance(0.5)
          && !object.mayBeDamaged(new Interval(world.getNowNanos()))) {
        commandLine.append(" --replace ").append(object.getId());
      }
    }
    // An incomplete generation may keep copies of any age.
    var interval = new Interval(isComplete ? world.getNowNanos() : 0);
    Result result = deployment.runCommand(commandLine.toString(), drawWaitCount(80));
    interval.closeAt(world.getNowNanos());
    if (!result.isSuccess()) {
      return;
    }
    long generation = result.parseOutput().get("generation").asLong();
    Result export =
        deployment.requireSuccess(
            "export --allow-incomplete --bucket %s --generation %d"
                .formatted(Deployment.BACKUP_URL, generation));
    Cut cut = Cut.parse("generation " + generation, interval, export.output(), model);
    if (isComplete) {
      model.checkCut(cut);
    }
    if (!cut.lines().isEmpty()) {
      generations.put(generation, cut);
    }
  }

  private void importObjects() {
    if (exports.isEmpty()) {
      exportObjects();
      return;
    }
    Cut export = world.drawElement(List.copyOf(exports.keySet()));
    Cut cut = drawSubset(export);
    Path file = directory.resolve("export-" + fileCount++);
    try {
      Files.write(
          file,
          cut.equals(export)
              ? exports.get(export).lines().toList()
              : cut.lines().values().stream().map(Cut.Line::text).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    replaceObjects(new Creation("import --json " + file, cut));
  }

  private void recoverObjects() {
    if (generations.isEmpty()) {
      backUpCluster();
      return;
    }
    long generation = world.drawElement(List.copyOf(generations.keySet()));
    Cut cut = drawSubset(generations.get(generation));
    String names =
        cut.lines().keySet().stream().map(ObjectId::toString).collect(Collectors.joining(" "));
    replaceObjects(new Creation(formatRecovery(generation, names), cut));
  }

  private static String formatRecovery(long generation, String arguments) {
    return "restore-backup --json --backup-bucket %s --generation %d %s"
        .formatted(Deployment.BACKUP_URL, generation, arguments);
  }

  /** Follows the runbook more or less: stop the clients, delete the objects, and create them. */
  private void replaceObjects(Creation creation) {
    if (world.drawChance(0.75)) {
      clients.runPaused(() -> deleteAndCreate(creation));
    } else {
      deleteAndCreate(creation);
    }
  }

  private void deleteAndCreate(Creation creation) {
    var interval = new Interval(world.getNowNanos());
    List<ObjectModel> objects =
        creation.cut.lines().keySet().stream().map(model::getObject).toList();
    boolean areAllDeleted = !unfinishedCreations.contains(creation);
    for (ObjectModel object : objects) {
      boolean isDamaged = object.mayBeDamaged(new Interval(world.getNowNanos()));
      areAllDeleted &=
          world.drawChance(isDamaged ? 0.2 : 0.92) && deleteObject(object, world.drawChance(0.5));
    }
    long startNanos = world.getNowNanos();
    Predicate<ObjectModel> hasOtherCreation =
        object ->
            object.hasChange(
                interval,
                each ->
                    each instanceof Change.Creation
                        && each.interval().getStartNanos() != startNanos);
    Result result = runCreation(creation, drawWaitCount(100), null);
    if (areAllDeleted
        && result.isSuccess()
        && model.getObjects().stream().noneMatch(hasOtherCreation)) {
      model.recordRewind(creation.cut, new Interval(startNanos));
    } else if (areAllDeleted && result.isUnfinished()) {
      ObjectModel object = world.drawElement(objects);
      Set<Write> created = creation.cut.getLine(object.getId()).state().writes();
      if (clients
              .read(object)
              .filter(read -> !Collections.disjoint(read.state().writes(), created))
              .isPresent()
          && deleteObject(object, true)
          && !hasOtherCreation.test(object)) {
        log.countPath("creation_resumed_after_deletion");
        result = runCreation(creation, CommandProcess.NEVER_KILLED, object.getId());
      }
    }
    while (world.drawChance(result.isSuccess() ? 0.15 : 0.6)) {
      deployment.coroutines.sleepBetween(10, 10_000);
      result = runCreation(creation, drawWaitCount(30), null);
    }
  }

  /** An unfinished run has created {@code deletedId}, if not null, so this one must not. */
  private Result runCreation(Creation creation, int waitCount, ObjectId deletedId) {
    Cut cut = creation.cut;
    var ids = new LinkedHashSet<>(cut.lines().keySet());
    ids.remove(deletedId);
    log.print("creating %s from %s %s", ids, cut.source(), cut.interval());
    var interval = new Interval(world.getNowNanos());
    model.recordCreation(cut, ids, interval);
    Result result = deployment.runCommand(creation.commandLine, waitCount);
    interval.closeAt(world.getNowNanos() + (result.isSuccess() ? 0 : LATE_WRITE_NANOS));
    if (!result.isSuccess()) {
      unfinishedCreations.add(creation);
      return result;
    } else if (unfinishedCreations.remove(creation)) {
      log.countPath("creation_resumed");
    }
    for (ObjectId id : ids) {
      ObjectModel object = model.getObject(id);
      clients
          .read(object)
          .ifPresent(read -> object.checkCreation(cut.getLine(id).state(), interval, read));
    }
    return result;
  }

  private Cut drawSubset(Cut cut) {
    var lines = new LinkedHashMap<>(cut.lines());
    if (world.drawChance(0.6)) {
      ObjectId keptId = world.drawElement(List.copyOf(lines.keySet()));
      lines.keySet().removeIf(id -> !id.equals(keptId) && world.drawChance(0.6));
    }
    return new Cut(cut.source(), cut.interval(), lines);
  }

  /** Prefers a damaged object. */
  private ObjectModel drawObject() {
    var now = new Interval(world.getNowNanos());
    List<ObjectModel> damaged =
        model.getObjects().stream().filter(each -> each.mayBeDamaged(now)).toList();
    return world.drawElement(
        damaged.isEmpty() || world.drawChance(0.4) ? model.getObjects() : damaged);
  }

  private Optional<Observation> drawPosition(ObjectModel object) {
    List<Observation> latest = object.listPositions().reversed().stream().limit(8).toList();
    return latest.isEmpty() ? Optional.empty() : Optional.of(world.drawElement(latest));
  }

  /** Draws the step at which a command is killed. It blocks about {@code maxCount} times. */
  private int drawWaitCount(int maxCount) {
    return killsCommands && world.drawChance(maxCount == 1 ? 0.05 : 0.3)
        ? 1 + world.getRandom().nextInt(maxCount)
        : CommandProcess.NEVER_KILLED;
  }
}
