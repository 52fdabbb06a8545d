package dev.tenure.cli.model;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HoldKeys;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ByteReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The models of all names, and the promises that span objects or concern the bucket. */
final class ReferenceModel {
  private final World world;
  private final EventLog log;
  private final Map<ObjectId, ObjectModel> objects = new LinkedHashMap<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<State> statesAfterWrites = new ArrayList<>();
  private final Map<String, Write> causesByWorkId = new HashMap<>();
  private final Map<String, Long> uploadNanosByValue = new HashMap<>();
  private final Map<Write, Long> rewindNanosByWrite = new HashMap<>();
  private final Set<String> durableValues = new HashSet<>();
  private final NavigableSet<Long> holdNanos = new TreeSet<>();

  ReferenceModel(EventLog log, int objectCount) {
    this.world = log.world();
    this.log = log;
    for (int index = 0; index < objectCount; index++) {
      var id = new ObjectId(RecordingObject.TYPE, String.valueOf((char) ('a' + index)));
      objects.put(id, new ObjectModel(id, log, uploadNanosByValue));
      log.print("%s has the key %s", id, ObjectKey.of(id));
    }
  }

  List<ObjectModel> getObjects() {
    return List.copyOf(objects.values());
  }

  ObjectModel getObject(ObjectId id) {
    return objects.get(id);
  }

  /** Records that a handler runs on an object whose storage has {@code values}. */
  Write recordWrite(ObjectId id, String workId, Write.Kind kind, ObjectId target, String values) {
    var write = new Write(writes.size(), id, workId, kind, target, world.getNowNanos());
    log.print("a handler runs %s", write);
    try {
      statesAfterWrites.add(parseState(values).apply(write));
    } catch (Violation violation) {
      // The host catches whatever a handler throws.
      world.schedule(
          0,
          () -> {
            throw violation;
          });
      throw violation;
    }
    writes.add(write);
    causesByWorkId.put(write.getFollowUpId(), write);
    getObject(id).recordWrite(write);
    return write;
  }

  Write getCause(String workId) {
    return causesByWorkId.get(workId);
  }

  /**
   * Records that all objects of {@code cut} are back at it, so its pending work must apply anew.
   */
  void recordRewind(Cut cut, Interval creation) {
    var undone =
        new Interval(
            /* startNanos= */ cut.interval().getEndNanos(),
            /* endNanos= */ creation.getStartNanos());
    for (Write write : writes) {
      Write cause = getCause(write.workId());
      if (cause != null
          && cut.lines().containsKey(write.objectId())
          && cut.getLine(cause.objectId()).pendingWorkIds().contains(write.workId())
          && undone.overlaps(new Interval(write.timeNanos(), write.timeNanos()))) {
        log.countPath("pending_work_recreated");
        rewindNanosByWrite.put(write, creation.getStartNanos());
      }
    }
  }

  /** Records that a command may create {@code ids} from {@code cut}. */
  void recordCreation(Cut cut, Set<ObjectId> ids, Interval interval) {
    rewindNanosByWrite.clear();
    for (ObjectId id : ids) {
      getObject(id).recordChange(new Change.Creation(interval, cut));
      getObject(id).recordChange(new Change.AcceptedLoss(interval));
    }
  }

  State getStateAfter(Write write) {
    return statesAfterWrites.get(write.id());
  }

  /** Returns the state whose markers and secret are in {@code values}. */
  State parseState(String values) {
    var writesByWorkId = new HashMap<String, Write>();
    Write secretWrite = null;
    for (Matcher matcher = Write.VALUE_PATTERN.matcher(values); matcher.find(); ) {
      Write write = writes.get(Integer.parseInt(matcher.group(1)));
      if (matcher.group().equals(write.getSecret())) {
        secretWrite = write;
      } else if (writesByWorkId.putIfAbsent(write.workId(), write) != null) {
        Write other = writesByWorkId.get(write.workId());
        throw new Violation("once", "one state has both %s and %s", other, write);
      }
    }
    return new State(new TreeSet<>(writesByWorkId.values()), secretWrite);
  }

  /** Follows which writes have reached the bucket, and which heads are written. */
  void observeBucket(BucketStore bucket) {
    bucket.addObserver(
        (key, previousBody, body) -> {
          if (previousBody == null && key.startsWith(HoldKeys.HOLD_PREFIX)) {
            recordHold();
          }
          List<String> values = body == null ? List.of() : findValues(key, body);
          values.forEach(value -> uploadNanosByValue.putIfAbsent(value, world.getNowNanos()));
          // A chunk may be an orphan.
          if (body != null && (key.startsWith("logs/") || key.startsWith("heads/"))) {
            durableValues.addAll(values);
            objects.values().stream()
                .filter(object -> key.equals(HistoryKeys.getHeadKey(ObjectKey.of(object.getId()))))
                .forEach(object -> object.recordHeadWrite(world.getNowNanos()));
          }
        });
  }

  void recordHold() {
    holdNanos.add(world.getNowNanos());
  }

  /** Records the loss of all disks. It may also take a salvaged write's second application. */
  void recordDiskLoss() {
    var interval = new Interval(world.getNowNanos(), world.getNowNanos());
    for (ObjectModel object : objects.values()) {
      Set<Write> exposedWrites =
          object.getWrites().stream()
              .filter(each -> !durableValues.contains(each.getMarker()) || object.mayBeLost(each))
              .collect(Collectors.toSet());
      object.recordChange(new Change.DiskLoss(interval, exposedWrites));
    }
  }

  /**
   * Checks that {@code cut} has every earlier write, and each follow-up together with its cause.
   */
  void checkCut(Cut cut) {
    // The hold of a concurrent command only weakens the check.
    Long lastHoldNanos = holdNanos.floor(cut.interval().getEndNanos());
    for (ObjectModel object : objects.values()) {
      Cut.Line line = cut.getLine(object.getId());
      var observation =
          new Observation(cut.source(), line.state(), line.position(), cut.interval());
      if (lastHoldNanos != null && lastHoldNanos >= cut.interval().getStartNanos()) {
        object.checkHeldState(observation, lastHoldNanos);
      }
      object.checkObservation(observation);
    }
    for (Cut.Line line : cut.lines().values()) {
      for (Write write : line.state().writes()) {
        if (line.pendingWorkIds().contains(write.getFollowUpId())) {
          log.countPath("cut_with_pending_" + write.kind().name().toLowerCase(Locale.ROOT));
        } else if (write.hasFollowUp() && !line.state().isDeleting()) {
          checkFollowUp(cut, write);
        }
        checkCause(cut, write);
      }
    }
  }

  private void checkFollowUp(Cut cut, Write cause) {
    ObjectModel target =
        getObject(cause.kind() == Write.Kind.SEND ? cause.target() : cause.objectId());
    if (!cut.getLine(target.getId()).state().containsWork(cause.getFollowUpId())
        && target.getWrites().stream()
            .filter(
                write ->
                    write.workId().equals(cause.getFollowUpId()) && !isRewoundBefore(write, cut))
            .noneMatch(
                write -> target.mayBeRemoved(write, write.getIntervalThrough(cut.interval())))) {
      throw new Violation(
          "cut",
          "%s %s has %s, whose follow-up is neither pending nor applied by %s",
          cut.source(),
          cut.interval(),
          cause,
          target.getId());
    }
  }

  /** A cut that has started earlier may hold the objects as they were before their deletion. */
  private boolean isRewoundBefore(Write write, Cut cut) {
    return rewindNanosByWrite.getOrDefault(write, Long.MAX_VALUE) <= cut.interval().getStartNanos();
  }

  private void checkCause(Cut cut, Write write) {
    Write cause = causesByWorkId.get(write.workId());
    if (cause != null
        && !cut.getLine(cause.objectId()).state().contains(cause)
        && !getObject(cause.objectId())
            .mayBeRemoved(cause, cause.getIntervalThrough(cut.interval()))) {
      throw new Violation(
          "cut", "%s %s has %s without its cause %s", cut.source(), cut.interval(), write, cause);
    }
  }

  /** Checks that no key that passes {@code keyFilter} holds an erased value of {@code object}. */
  void checkErasure(ObjectModel object, BucketStore bucket, Predicate<String> keyFilter) {
    findErasedValue(object, bucket, keyFilter)
        .ifPresent(
            violation -> {
              throw violation;
            });
  }

  Optional<Violation> findErasedValue(
      ObjectModel object, BucketStore bucket, Predicate<String> keyFilter) {
    var now = new Interval(world.getNowNanos() + 1, world.getNowNanos() + 1);
    Set<String> erasedValues =
        object.getWrites().stream()
            .flatMap(write -> Stream.of(write.getMarker(), write.getSecret()))
            .filter(value -> object.isErased(value, now))
            .collect(Collectors.toSet());
    if (!Collections.disjoint(erasedValues, durableValues)) {
      log.countPath("erasure_checked_in_bucket");
    }
    for (String key : bucket.listKeys("").stream().filter(keyFilter).toList()) {
      // A flipped bit can turn another object's value into one of this object.
      if (key.startsWith(HistoryKeys.HEAD_PREFIX)
          && !key.equals(HistoryKeys.getHeadKey(ObjectKey.of(object.getId())))
          && !ConditionalWriter.isIntact(bucket.getBody(key))) {
        continue;
      }
      for (String value : findValues(key, bucket.getBody(key))) {
        if (erasedValues.contains(value)) {
          return Optional.of(
              new Violation(
                  "erased", "%s has the erased value %s of %s", key, value, object.getId()));
        }
      }
    }
    return Optional.empty();
  }

  private static List<String> findValues(String key, byte[] body) {
    String content = new String(body, StandardCharsets.ISO_8859_1);
    if (content.startsWith("TN") && ConditionalWriter.isIntact(body)) {
      ByteReader reader = new Envelope("key", content.substring(0, 4), 1 << 30).unwrap(key, body);
      content = new String(reader.readRaw(reader.getRemaining()), StandardCharsets.ISO_8859_1);
    }
    return Write.VALUE_PATTERN.matcher(content).results().map(MatchResult::group).toList();
  }
}
