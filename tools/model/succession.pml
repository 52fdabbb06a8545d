/*
 * One object whose owner defers witnesses, may transfer it, and leaves an heir (R18, R19, R22, R23). Run it with bin/model-check.
 *
 * The owner may go on after its revocation, and its CAS may land at any time. The heir may crash. A third node claims or
 * drains, and also stands for an heir that claims or releases first. The owner's clock is ahead. Once, the bucket loses the
 * head, or rolls back the head or the witness; a repair or a forced deletion may follow. The owner's log has the records
 * after ownerFloor, and the heir's those after heirFloor. deferral.pml has the loss of a log.
 */
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define RELEASE_WITHOUT_STOP 1        /* releases without a committed stop record */
#define RECLAIM_WITHOUT_STOP 2        /* claims its own head again without one */
#define FLOOR_PASSES_STOP 3           /* the floor passes a stop record whose CAS can still land */
#define STOP_ENDS_BEFORE_WITNESS 4    /* the floor passes it before the witness of the release */
#define READ_BEFORE_REVOCATION 5      /* inherits from a head that was read while the floor could rise */
#define INHERIT_BEHIND_WITNESS 6      /* inherits from a rolled-back head */
#define INHERIT_AFTER_DENIAL 7        /* inherits from a read that precedes its denial of a lost head */
#define INHERIT_AFTER_FINISH 8        /* inherits after it has started to finish */
#define FINISH_BEFORE_CLAIM 9         /* finishes with an unclaimed object */
#define FINISH_BEFORE_WITNESS 10      /* finishes before the witness of its claim */
#define HEIR_FLOOR_BEFORE_WITNESS 11  /* the heir's floor passes the record that stands in for a witness */
#define OVERWRITE_LATE_CHECKPOINT 12  /* the claim keeps blobs that a late checkpoint has deleted */
#define CLAIM_BESIDE_HEIR 13          /* a third node claims while the heir's log is open */
#define CLAIM_WITHOUT_HEIR_TAIL 14    /* a claim reads only the log that the head names */
#define CLAIM_REUSES_HEIR_EPOCH 15    /* a claim skips the heir's epoch only if it finds a record of it */
#define DRAIN_BESIDE_HEIR 16          /* the owner's log is drained while its heir may inherit */
#define DRAIN_IGNORES_INHERITED 17    /* the heir's log is drained because the head does not name it */
#define COMMAND_IGNORES_HEIR 18       /* a command replaces a head because the log that it names is drained */
#define DELETION_KEEPS_HEIRS 19       /* a forced deletion in a blocked recovery leaves heirs possible */
#define OWNER_FLOOR_BEFORE_WITNESS 20 /* the owner's floor passes the record that stands in for a witness */
#define TRANSFER_WITHOUT_STOP 21      /* transfers without a committed stop record */
#define TARGET_IGNORES_EPOCH 22       /* the target confirms over an epoch that follows the sender's */
#define SENDER_IGNORES_EPOCH 23       /* the sender's witness does so */
#define CONFIRMS_STALE_HEAD 24        /* a third node confirms a head over an epoch that was witnessed after its read */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define NOBODY 0
#define OWNER 1
#define HEIR 2
#define THIRD 3
#define TARGET 4
#define OWNER_EPOCH 1
#define HEIR_EPOCH 2
/* From a clock that is ahead. */
#define LATE_EPOCH 4
#define COMMAND_EPOCH 9

#define MAX(first, second) (first > second -> first : second)
#define COPY(target, source) target.owner = source.owner; target.epoch = source.epoch; target.sequence = source.sequence; target.snapshot = source.snapshot; target.revision = source.revision
#define CLEAR(target) target.owner = NOBODY; target.epoch = 0; target.sequence = 0; target.snapshot = 0; target.revision = 0
#define EQUALS(first, second) (first.owner == second.owner && first.epoch == second.epoch && first.sequence == second.sequence && first.snapshot == second.snapshot)
#define IS_BEHIND(key) (witness.epoch > key.epoch || (witness.epoch == key.epoch && witness.sequence > key.sequence))
#define IS_REFUSED(key) (IS_BEHIND(key) || witness.sequence > key.sequence || (witness.epoch < key.epoch && witness.revision >= key.revision) || \
  (witness.epoch == key.epoch && witness.owner != NOBODY && key.owner != NOBODY && witness.owner != key.owner))
#define SKIPS_WITNESS(key, knownEpoch) (knownEpoch < witness.epoch && witness.epoch < key.epoch)
/* The floor passes a head's last record only after its witness, or once a later record stands in for that. */
#define MAY_PASS(floor, key, end) (floor < key.sequence && (witness.sequence >= key.sequence || floor + 1 < key.sequence || end > key.sequence))
#define IS_OTHER_RUNNING (isThirdRunning || isTargetRunning)
#define IS_CLOSED(state) (state == CLOSED || state == DRAINED)
#define FOLLOWS_HEIR (hasHeir && !isFinished)
#define INHERITED_EPOCH(key) MAX(key.epoch + 1, HEIR_EPOCH)
#define HEIR_RUNS (heirLog == ACTIVE && heirEpoch > 0)

mtype = { ACTIVE, REVOKED, CLOSED, DRAINED, IDLE, HAS_READ, UNCLAIMED, CLAIMED, WITNESSED, CLAIMING, WRITTEN, DONE };

/* Epoch 0 is no key. The fields identify a revision, and so stand for its ETag. A snapshot has the sequence of its checkpoint.
   A witness has the first revision of its epoch. */
typedef Head { byte owner; byte epoch; byte sequence; byte snapshot; byte revision }

Head head, witness, earlier, ownerHead, ownerNext, heirBase, thirdBase, thirdNext;
mtype ownerLog = ACTIVE, heirLog = ACTIVE, heirPhase = IDLE, thirdPhase = IDLE;
byte confirmed, ownerEnd, ownerFloor, heirEpoch, heirStart, heirEnd, heirFloor, minSnapshot, previousEpoch;
bool permitsHeirs = true, hasHeir, isFinishing, isFinished, hasStopRecord, isOwnerStopped, isOwnerDone;
bool isReadCurrent, isThirdRunning, isTargetRunning, isHeirUsed, isDeleting, isReplaced, hasFault;

inline storeWitness(key) {
  if
  :: key.epoch > witness.epoch -> COPY(witness, key)
  :: key.epoch == witness.epoch ->
     witness.sequence = MAX(witness.sequence, key.sequence); witness.owner = (key.owner == NOBODY -> NOBODY : witness.owner)
  :: else
  fi
}

proctype Owner() {
  do
  :: d_step { !IS_CLOSED(ownerLog) && !isOwnerStopped && !isDeleting && ownerEnd < WRITE_COUNT -> ownerEnd++; confirmed = ownerEnd }
  :: d_step {
       !isOwnerStopped && ownerNext.epoch == 0 && ownerHead.sequence < ownerEnd ->
       COPY(ownerNext, ownerHead); ownerNext.sequence = ownerEnd; ownerNext.snapshot = ownerEnd; ownerNext.revision++
     }
  :: d_step { !isOwnerStopped && ownerNext.epoch == 0 -> isOwnerStopped = true }
  :: d_step { isOwnerStopped && !isOwnerDone && !IS_CLOSED(ownerLog) && !hasStopRecord && ownerNext.epoch == 0 -> hasStopRecord = true }
  :: d_step {
       isOwnerStopped && !isOwnerDone && ownerNext.epoch == 0 && (hasStopRecord || MUTATED(RELEASE_WITHOUT_STOP)) ->
       COPY(ownerNext, ownerHead); ownerNext.sequence = ownerEnd; ownerNext.owner = NOBODY; ownerNext.revision++
     }
  :: d_step {
       isOwnerStopped && !isOwnerDone && ownerNext.epoch == 0 && (hasStopRecord || MUTATED(TRANSFER_WITHOUT_STOP)) ->
       COPY(ownerNext, ownerHead); ownerNext.sequence = ownerEnd; ownerNext.owner = TARGET; ownerNext.epoch = LATE_EPOCH; ownerNext.revision++
     }
  :: d_step {
       isOwnerStopped && !isOwnerDone && ownerNext.epoch == 0 && ownerEnd == 0 && (hasStopRecord || MUTATED(RECLAIM_WITHOUT_STOP)) ->
       COPY(ownerNext, ownerHead); ownerNext.epoch = LATE_EPOCH; ownerNext.revision++
     }
  /* The CAS lands. An owner also replaces an earlier or missing head. */
  :: d_step {
       ownerNext.epoch > 0 && !isReplaced &&
         (EQUALS(head, ownerHead) || (ownerNext.epoch == OWNER_EPOCH && !IS_CLOSED(ownerLog) && (head.epoch == 0 || head.owner == OWNER))) ->
       COPY(head, ownerNext); COPY(ownerHead, ownerNext); CLEAR(ownerNext); isOwnerDone = isOwnerStopped
     }
  :: d_step {
       witness.epoch <= ownerHead.epoch && !EQUALS(witness, ownerHead) && !isReplaced &&
         (!SKIPS_WITNESS(ownerHead, OWNER_EPOCH) || MUTATED(SENDER_IGNORES_EPOCH)) ->
       storeWitness(ownerHead); skip
     }
  /* The target has the head from the sender, which the bucket may have rolled back since. */
  :: d_step {
       ownerHead.owner == TARGET && !isTargetRunning && !IS_REFUSED(ownerHead) &&
         (!SKIPS_WITNESS(ownerHead, OWNER_EPOCH) || MUTATED(TARGET_IGNORES_EPOCH)) ->
       storeWitness(ownerHead); isTargetRunning = true;
       assert(!isThirdRunning && !HEIR_RUNS); /* P2 */
       assert(ownerHead.sequence == confirmed) /* P4 */
     }
  :: d_step { minSnapshot < ownerHead.snapshot && witness.sequence >= ownerHead.snapshot -> minSnapshot = ownerHead.snapshot }
  :: d_step {
       ownerLog == ACTIVE && (MAY_PASS(ownerFloor, ownerHead, ownerEnd) || (MUTATED(OWNER_FLOOR_BEFORE_WITNESS) && ownerFloor < ownerHead.sequence)) ->
       ownerFloor++
     }
  :: d_step {
       ownerLog == ACTIVE && hasStopRecord &&
         ((isOwnerDone && ((witness.owner == ownerHead.owner && witness.epoch == ownerHead.epoch) || MUTATED(STOP_ENDS_BEFORE_WITNESS))) ||
          MUTATED(FLOOR_PASSES_STOP)) ->
       hasStopRecord = false
     }
  od
}

inline endRead() {
  CLEAR(heirBase); isReadCurrent = false; heirPhase = IDLE
}

inline storeHeirHead(newSequence) {
  head.owner = HEIR; head.epoch = heirEpoch; head.sequence = newSequence; head.snapshot = heirBase.snapshot;
  head.revision = heirBase.revision + 1 + newSequence - heirStart;
  assert(head.snapshot >= minSnapshot || hasFault) /* P5 */
}

proctype Heir() {
  do
  :: d_step {
       heirLog == ACTIVE && heirPhase == IDLE && head.owner == OWNER && head.epoch == OWNER_EPOCH &&
         ((witness.epoch == head.epoch && witness.owner == OWNER && !IS_BEHIND(head)) || MUTATED(INHERIT_BEHIND_WITNESS)) ->
       COPY(heirBase, head); isReadCurrent = ownerLog != ACTIVE; heirPhase = HAS_READ
     }
  :: d_step { heirPhase == HAS_READ -> endRead(); skip }
  /* A tail that does not continue the head ends the attempt. */
  :: d_step {
       heirLog == ACTIVE && heirPhase == HAS_READ && IS_CLOSED(ownerLog) && hasHeir && !isHeirUsed && (!isFinishing || MUTATED(INHERIT_AFTER_FINISH)) &&
         (isReadCurrent || MUTATED(READ_BEFORE_REVOCATION)) && (!hasStopRecord || ownerLog == DRAINED) &&
         (heirBase.sequence >= ownerFloor || ownerEnd == ownerFloor || ownerLog == DRAINED) ->
       heirStart = (ownerLog == DRAINED || ownerEnd == ownerFloor -> heirBase.sequence : ownerEnd);
       heirEnd = heirStart; heirFloor = heirStart; heirEpoch = INHERITED_EPOCH(heirBase); isReadCurrent = false; heirPhase = UNCLAIMED;
       assert(!IS_OTHER_RUNNING && !isReplaced); /* P2 */
       assert(heirStart == confirmed) /* P4 */
     }
  :: d_step { HEIR_RUNS && heirEnd < WRITE_COUNT -> heirEnd++; confirmed = heirEnd }
  /* The trailing claim can land after the heir's log has closed. */
  :: d_step {
       heirPhase == UNCLAIMED &&
         (EQUALS(head, heirBase) || (heirLog == ACTIVE && (head.epoch == 0 || (head.owner == OWNER && head.epoch == OWNER_EPOCH && head.sequence < heirBase.sequence)))) ->
       storeHeirHead(heirStart); heirPhase = CLAIMED
     }
  :: d_step {
       heirPhase == UNCLAIMED && head.owner == OWNER && head.epoch == OWNER_EPOCH && head.sequence > heirBase.sequence ->
       if
       :: MUTATED(OVERWRITE_LATE_CHECKPOINT) -> storeHeirHead(heirStart); heirPhase = CLAIMED
       :: else -> COPY(heirBase, head)
#ifdef WITNESS
          ; assert(heirEnd == heirStart)
#endif
       fi
     }
  /* No other head appears beside a running heir. */
  :: d_step { HEIR_RUNS && heirPhase == UNCLAIMED && head.epoch > 0 -> assert(head.owner == OWNER && head.epoch == OWNER_EPOCH) }
  :: d_step {
       heirPhase == CLAIMED ->
       if
       :: heirEpoch > witness.epoch -> witness.owner = HEIR; witness.epoch = heirEpoch; witness.sequence = heirStart; witness.snapshot = 0;
          witness.revision = heirBase.revision + 1
       :: else
       fi;
       heirPhase = WITNESSED
     }
  :: d_step { HEIR_RUNS && heirPhase == WITNESSED && head.sequence < heirEnd -> storeHeirHead(heirEnd); skip }
  :: d_step { heirPhase == WITNESSED && head.owner == HEIR && witness.sequence < head.sequence -> storeWitness(head); skip }
  :: d_step {
       HEIR_RUNS && head.owner == HEIR && (MAY_PASS(heirFloor, head, heirEnd) || (MUTATED(HEIR_FLOOR_BEFORE_WITNESS) && heirFloor < head.sequence)) ->
       heirFloor++
     }
  :: d_step { hasHeir && !isFinishing -> isFinishing = true }
  :: d_step {
       isFinishing && !isFinished && (heirPhase != UNCLAIMED || MUTATED(FINISH_BEFORE_CLAIM)) && (heirPhase != CLAIMED || MUTATED(FINISH_BEFORE_WITNESS)) ->
       isFinished = true
     }
  :: d_step { hasHeir && heirLog == ACTIVE -> heirLog = CLOSED }
  od
}

#define MAY_TAKE_OVER(key) (key.owner == NOBODY || (key.owner == HEIR && IS_CLOSED(heirLog)) || \
  (key.owner == OWNER && IS_CLOSED(ownerLog) && (!FOLLOWS_HEIR || IS_CLOSED(heirLog) || isHeirUsed || MUTATED(CLAIM_BESIDE_HEIR))))
#define HAS_OWNER_TAIL(key) (key.owner == OWNER && key.epoch == OWNER_EPOCH && ownerLog != DRAINED && ownerEnd > MAX(ownerFloor, key.sequence))
#define HAS_HEIR_TAIL(key) (key.owner == HEIR && key.epoch == heirEpoch && heirLog != DRAINED && heirEnd > MAX(heirFloor, key.sequence))

/* A claim or a drain: it reads the head, adds the tails, writes the head, and stores the witness. */
proctype Third() {
  do
  :: d_step {
       thirdPhase == IDLE && head.epoch > 0 && head.owner != THIRD && witness.epoch == head.epoch && !IS_REFUSED(head) && !isDeleting ->
       COPY(thirdBase, head); previousEpoch = head.epoch; thirdPhase = HAS_READ
     }
  :: d_step {
       thirdPhase == HAS_READ && thirdBase.owner == OWNER && IS_CLOSED(ownerLog) && FOLLOWS_HEIR && heirLog == ACTIVE && heirEpoch == 0 ->
       isHeirUsed = true
     }
  :: d_step { thirdPhase == HAS_READ || thirdPhase == CLAIMING -> CLEAR(thirdBase); CLEAR(thirdNext); previousEpoch = 0; thirdPhase = IDLE }
  :: d_step {
       thirdPhase == HAS_READ && MAY_TAKE_OVER(thirdBase) ->
       COPY(thirdNext, thirdBase); thirdPhase = CLAIMING;
       if
       :: HAS_OWNER_TAIL(thirdNext) -> thirdPhase = (thirdNext.sequence < ownerFloor -> HAS_READ : thirdPhase); thirdNext.sequence = ownerEnd
       :: else
       fi;
       if
       :: thirdNext.owner == OWNER && FOLLOWS_HEIR && !(isHeirUsed && heirLog == ACTIVE) && !(MUTATED(CLAIM_REUSES_HEIR_EPOCH) && heirEnd == heirStart) ->
          thirdNext.epoch = INHERITED_EPOCH(thirdNext); thirdNext.owner = (MUTATED(CLAIM_WITHOUT_HEIR_TAIL) -> NOBODY : HEIR)
       :: else
       fi;
       if
       :: HAS_HEIR_TAIL(thirdNext) -> thirdPhase = (thirdNext.sequence < heirFloor -> HAS_READ : thirdPhase); thirdNext.sequence = heirEnd
       :: else
       fi;
       thirdNext.owner = NOBODY; thirdNext.revision++
     }
  :: d_step {
       thirdPhase == CLAIMING && EQUALS(head, thirdBase) && (thirdNext.sequence > head.sequence || (isHeirUsed && head.owner == OWNER)) ->
       COPY(head, thirdNext); CLEAR(thirdBase); thirdPhase = WRITTEN
     }
  :: d_step {
       thirdPhase == CLAIMING && EQUALS(head, thirdBase) ->
       thirdNext.owner = THIRD; thirdNext.epoch++; COPY(head, thirdNext); CLEAR(thirdBase); thirdPhase = WRITTEN
     }
  :: d_step {
       thirdPhase == WRITTEN ->
       if
       :: IS_REFUSED(thirdNext) || SKIPS_WITNESS(thirdNext, previousEpoch)
       :: else ->
          storeWitness(thirdNext); isThirdRunning = thirdNext.owner == THIRD;
          assert(!isThirdRunning || (!HEIR_RUNS && !isTargetRunning && (IS_CLOSED(ownerLog) || isOwnerStopped))); /* P2 */
          assert(!isThirdRunning || thirdNext.epoch > heirEpoch); /* P3 */
          assert(!isThirdRunning || thirdNext.sequence == confirmed || isReplaced) /* P4 */
       fi;
       CLEAR(thirdNext); previousEpoch = 0; thirdPhase = (isThirdRunning -> DONE : IDLE)
     }
  od
}

/* A claim or a drain first stores the witness of a head whose epoch that lacks. */
proctype Confirmer() {
  Head seen;
  byte seenEpoch;
  do
  :: d_step { seen.epoch == 0 && witness.epoch < head.epoch && head.owner != THIRD && !isDeleting -> COPY(seen, head); seenEpoch = witness.epoch }
  :: d_step {
       seen.epoch > 0 ->
       if
       :: !IS_REFUSED(seen) && (!SKIPS_WITNESS(seen, seenEpoch) || MUTATED(CONFIRMS_STALE_HEAD)) -> storeWitness(seen)
       :: else
       fi;
       CLEAR(seen); seenEpoch = 0
     }
  od
}

#define HAS_OWNER_GAP (HAS_OWNER_TAIL(head) && head.sequence < ownerFloor)
#define HAS_HEIR_GAP (heirEnd > MAX(heirFloor, head.sequence) && heirFloor > MAX(heirStart, head.sequence))

/* A drain ends once the witness has the log's records. If the head is damaged, it raises the witness and salvages them. */
inline drainLog(state, recordEpoch, recordEnd) {
  if
  :: (IS_BEHIND(head) || (recordEpoch == OWNER_EPOCH -> HAS_OWNER_GAP : HAS_HEIR_GAP)) && witness.sequence < recordEnd -> witness.epoch = MAX(witness.epoch, recordEpoch); witness.sequence = recordEnd
  :: else
  fi;
  state = DRAINED
}

#define IS_STORED(recordEnd) (isReplaced || IS_BEHIND(head) || (head.sequence >= recordEnd && witness.sequence >= recordEnd))

proctype Recovery() {
  do
  :: d_step { ownerLog == ACTIVE -> ownerLog = REVOKED }
  :: d_step { ownerLog == REVOKED -> ownerLog = CLOSED; hasHeir = permitsHeirs }
  :: d_step {
       ownerLog == CLOSED && (!FOLLOWS_HEIR || IS_CLOSED(heirLog) || MUTATED(DRAIN_BESIDE_HEIR)) && (IS_STORED(ownerEnd) || HAS_OWNER_GAP) ->
       drainLog(ownerLog, OWNER_EPOCH, ownerEnd); skip
     }
  :: d_step {
       heirLog == CLOSED && (heirEnd == heirFloor || IS_STORED(heirEnd) || HAS_HEIR_GAP || (MUTATED(DRAIN_IGNORES_INHERITED) && head.owner != HEIR)) ->
       drainLog(heirLog, heirEpoch, (heirEnd == heirFloor -> 0 : heirEnd)); skip
     }
  od
}

inline replaceHead() {
  assert(!HEIR_RUNS); /* P2 */
  CLEAR(head); head.epoch = COMMAND_EPOCH; COPY(witness, head); isReplaced = true
}

proctype Operator() {
  if
  /* A forced deletion during a blocked recovery, whose owner has paused. Its CAS may land late. */
  :: d_step { ownerLog == REVOKED && head.owner == OWNER && !hasFault -> permitsHeirs = MUTATED(DELETION_KEEPS_HEIRS); isDeleting = true }
     d_step { head.owner == OWNER -> replaceHead(); skip }
  /* A forced deletion of a damaged object, after every member has denied it. */
  :: d_step {
       IS_BEHIND(head) && IS_CLOSED(ownerLog) && !HEIR_RUNS && !IS_OTHER_RUNNING && thirdPhase != WRITTEN ->
       isReadCurrent = isReadCurrent && MUTATED(INHERIT_AFTER_DENIAL); replaceHead()
     }
  /* A command that needs no node finds an intact head unowned. */
  :: d_step {
       !IS_BEHIND(head) && head.owner == OWNER && ownerLog == DRAINED && (!FOLLOWS_HEIR || heirLog == DRAINED || MUTATED(COMMAND_IGNORES_HEIR)) ->
       assert(head.sequence == confirmed && !HEIR_RUNS) /* P4 */
     }
  fi
}

init {
  d_step { head.owner = OWNER; head.epoch = OWNER_EPOCH; COPY(witness, head); COPY(ownerHead, head) }
  atomic { run Owner(); run Heir(); run Third(); run Confirmer(); run Recovery(); run Operator() }
  if
  :: d_step { !isReplaced && !isDeleting -> CLEAR(head); hasFault = true }
  :: d_step { COPY(earlier, head) }
     d_step { !EQUALS(head, earlier) && !isReplaced && !isDeleting -> COPY(head, earlier); CLEAR(earlier); hasFault = true }
  :: d_step { COPY(earlier, witness) }
     d_step { !EQUALS(witness, earlier) && !isReplaced && !isDeleting -> COPY(witness, earlier); CLEAR(earlier); hasFault = true }
  fi
}
