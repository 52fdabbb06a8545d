/*
 * One incarnation's log, from its first append to its drain: commit (R1), barriers (R2), one
 * ensemble change (R6), segments and the floor (R9), and concurrent recoveries (R8, R10). Run it
 * with bin/model-check.
 *
 * No process is ever obliged to take a step. That covers crashes, pauses, lost messages, lost disks
 * and outages. A bucket write is two steps: it is applied, and its sender learns that. There are no
 * clocks, so a recovery may start at any time. A copy is reduced to its number of synced records.
 *
 * Member 0 is the owner. A set of members is a bit mask.
 */
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef RECOVERER_COUNT
#define RECOVERER_COUNT 2
#endif
#ifndef OLD_ENSEMBLE
#define OLD_ENSEMBLE 7
#endif
#ifndef NEW_ENSEMBLE
#define NEW_ENSEMBLE 11
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define COMMIT_ON_ONE_DISK 1         /* R1 */
#define BARRIER_IGNORES_OWN_SEAL 2   /* R2: a follower's confirmation alone passes */
#define ASSUME_CAS_FAILED 3          /* R4: an unanswered ensemble CAS ends the joint rule */
#define NO_JOINT_QUORUM 4            /* R6: only the old ensemble counts until the CAS is known */
#define CAS_BEFORE_CATCH_UP 5        /* R6: the new ensemble need not hold what is committed */
#define CATCH_UP_BEFORE_JOINT 6      /* R6: the recruit catches up, and then the joint rule begins */
#define READ_WITHOUT_SEAL 7          /* R8 */
#define ONE_VOTE_FEWER 8             /* R8 */
#define WIPED_DISK_VOTES 9           /* R8: a disk without the open marker answers "empty" */
#define PROBE_FROM_LISTING 10        /* starts at the highest listed slot, not at the floor */
#define SKIP_OTHER_FINAL 11          /* writes a second final segment behind another's */
#define KEEP_OWN_VERDICT 12          /* adopts another's final segment but not its verdict */
#define TRIM_BEFORE_PUBLISHING 13    /* R9: deletes segments above the floor in the lease */
#define DELETE_FINAL_SEGMENT 14      /* R9 */
#define TAIL_FROM_SHORT_COPY 15      /* any sealed copy serves tails */
#define REPAIR_REMOVES_FENCE 16      /* R10: a truncated segment is stored again as the owner's */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define OWNER 0
#define MEMBER_COUNT 4
#define SLOT_COUNT (WRITE_COUNT + RECOVERER_COUNT + 1)
#define BIT(index) (1 << (index))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define HIGHER(first, second) ((first) > (second) -> (first) : (second))

mtype = { ACTIVE, REVOKED, CLOSED, EMPTY, RECORDS, RECOVERED, FINAL, STABLE, RECRUITING, PROPOSED, SWITCHED };

typedef Segment { mtype kind = EMPTY; byte endOffset; bool possibleLoss }

typedef Lease {
  mtype state = ACTIVE; byte ensemble = OLD_ENSEMBLE; byte floorOffset; byte floorSlot;
  byte fenceSlot; byte endOffset; bool possibleLoss
}

/* The bucket. */
Lease lease;
Segment segments[SLOT_COUNT];

/* The disks. */
byte copyLength[MEMBER_COUNT];
byte sealedMembers;

/* The owner's memory. */
byte appendedOffset, committedOffset, uploadedOffset, uploadSlot, trimSlot;
mtype ensemblePhase = STABLE;
bool needsOldQuorum = true, needsNewQuorum;

/* Scratch variable, meaningful only inside one d_step. */
hidden byte i;

#define HOLDS(member, offset) (copyLength[member] >= (offset) -> BIT(member) : 0)
#define HOLDERS(offset) (HOLDS(0, offset) | HOLDS(1, offset) | HOLDS(2, offset) | HOLDS(3, offset))
#define QUORUM_SIZE (MUTATED(COMMIT_ON_ONE_DISK) -> 1 : 2)
#define IS_QUORUM(members) ((!needsOldQuorum || COUNT((members) & OLD_ENSEMBLE) >= QUORUM_SIZE) \
  && (!needsNewQuorum || COUNT((members) & NEW_ENSEMBLE) >= QUORUM_SIZE))
#define RECIPIENTS (ensemblePhase == STABLE -> OLD_ENSEMBLE : OLD_ENSEMBLE | NEW_ENSEMBLE)

active proctype Appender() {
  do
  :: d_step { appendedOffset < WRITE_COUNT -> appendedOffset++ }
  :: d_step {
       committedOffset < uploadedOffset || IS_QUORUM(HOLDERS(committedOffset + 1)) ->
       committedOffset++
     }
  od
}

proctype Member(byte member) {
  do
  :: d_step {
       (RECIPIENTS & ~sealedMembers & BIT(member)) && copyLength[member] < appendedOffset ->
       copyLength[member]++
     }
  od
}

/* A slot's content is fixed before its first attempt, and attempts go on until one is confirmed. */
active proctype Uploader() {
  byte endOffset;
  bool stored;
  do
  :: d_step { endOffset == 0 && uploadedOffset < appendedOffset -> endOffset = appendedOffset }
  :: d_step {
       endOffset > 0 && segments[uploadSlot].kind == EMPTY ->
       segments[uploadSlot].kind = RECORDS; segments[uploadSlot].endOffset = endOffset; stored = true
     }
  :: d_step { stored -> uploadedOffset = endOffset; uploadSlot++; endOffset = 0; stored = false }
  od
}

/* Everything that was uploaded is committed and, by heads.pml, checkpointed. */
active proctype FloorPublisher() {
  do
  :: d_step {
       trimSlot < uploadSlot && uploadedOffset <= committedOffset &&
       (lease.state == ACTIVE || MUTATED(TRIM_BEFORE_PUBLISHING)) ->
       trimSlot = uploadSlot;
       if
       :: !MUTATED(TRIM_BEFORE_PUBLISHING) -> lease.floorSlot = uploadSlot; lease.floorOffset = uploadedOffset
       :: else
       fi
     }
  od
}

/* The owner's trimming and the drain's deletion of one slot. */
proctype Collector(byte slot) {
  do
  :: d_step {
       segments[slot].kind != EMPTY && (slot < trimSlot ||
         (lease.state == CLOSED && slot < lease.fenceSlot + MUTATED(DELETE_FINAL_SEGMENT))) ->
       segments[slot].kind = EMPTY; segments[slot].endOffset = 0; segments[slot].possibleLoss = false
     }
  od
}

#ifdef TRUNCATION
/* A segment has lost its kind, and a recovery stores its entries again. */
active proctype Repairer() {
  byte slot;
  atomic {
    lease.state != ACTIVE ->
    select (slot : 0 .. WRITE_COUNT);
    if
    :: segments[slot].kind != EMPTY ->
       segments[slot].kind = (MUTATED(REPAIR_REMOVES_FENCE) -> RECORDS : RECOVERED);
       segments[slot].possibleLoss = false
    :: else
    fi;
    slot = 0
  }
}
#define IS_FINAL(kind) ((kind) != EMPTY)
#else
#define IS_FINAL(kind) ((kind) == FINAL)
#endif

active proctype EnsembleChanger() {
  byte recruitTarget;
  d_step {
    ensemblePhase = RECRUITING;
    needsNewQuorum = !MUTATED(NO_JOINT_QUORUM) && !MUTATED(CATCH_UP_BEFORE_JOINT);
    recruitTarget = (MUTATED(CATCH_UP_BEFORE_JOINT) -> appendedOffset : 0)
  }
  d_step {
    (MUTATED(CATCH_UP_BEFORE_JOINT) -> (NEW_ENSEMBLE & ~OLD_ENSEMBLE & ~HOLDERS(recruitTarget)) == 0 :
      committedOffset <= uploadedOffset || COUNT(HOLDERS(committedOffset) & NEW_ENSEMBLE) >= 2 ||
        MUTATED(CAS_BEFORE_CATCH_UP)) ->
    ensemblePhase = PROPOSED; recruitTarget = 0;
    needsNewQuorum = !MUTATED(NO_JOINT_QUORUM) && !MUTATED(ASSUME_CAS_FAILED)
  }
  d_step { lease.state == ACTIVE -> lease.ensemble = NEW_ENSEMBLE }
  d_step { ensemblePhase = SWITCHED; needsOldQuorum = false; needsNewQuorum = true }
}

inline sealMember(member) {
  d_step {
    (lease.ensemble & ~voters & BIT(member)) ->
    sealedMembers = sealedMembers | (MUTATED(READ_WITHOUT_SEAL) -> 0 : BIT(member));
    voters = voters | BIT(member);
    endOffset = HIGHER(endOffset, (MUTATED(WIPED_DISK_VOTES) && member == 1 -> 0 : copyLength[member]))
  }
}

active [RECOVERER_COUNT] proctype Recoverer() {
  byte voters, endOffset, slot, slotsAfterFence;
  bool possibleLoss;

  /* Step 1. From here on the lease's ensemble and floor do not change. */
  d_step {
    if
    :: lease.state == ACTIVE -> lease.state = REVOKED
    :: else
    fi;
    endOffset = lease.floorOffset
  }

  /* Step 2. Going on without the quorum is the end of R10's grace period. */
  do
  :: sealMember(0)
  :: sealMember(1)
  :: sealMember(2)
  :: sealMember(3)
  :: d_step {
       possibleLoss = COUNT(lease.ensemble & ~voters) > 1 + MUTATED(ONE_VOTE_FEWER);
       voters = 0; slot = lease.floorSlot;
#if MUTATED(PROBE_FROM_LISTING)
       slot = 0;
       for (i : 0 .. SLOT_COUNT - 1) { slot = (segments[i].kind != EMPTY -> i : slot) }
       skip
#endif
     }
     break
  od;

  /* Step 3. */
  do
  :: d_step {
       segments[slot].kind == RECORDS || segments[slot].kind == RECOVERED ||
         (segments[slot].kind == FINAL && MUTATED(SKIP_OTHER_FINAL)) ->
       slotsAfterFence = slotsAfterFence + (slotsAfterFence > 0 || segments[slot].kind == RECOVERED);
       endOffset = HIGHER(endOffset, segments[slot].endOffset); slot++
     }
  :: atomic {
       segments[slot].kind == FINAL && !MUTATED(SKIP_OTHER_FINAL) ->
       endOffset = segments[slot].endOffset;
       possibleLoss = (MUTATED(KEEP_OWN_VERDICT) -> possibleLoss : segments[slot].possibleLoss);
       break
     }
  :: atomic {
       segments[slot].kind == EMPTY ->
       segments[slot].kind = FINAL; segments[slot].endOffset = endOffset; segments[slot].possibleLoss = possibleLoss;
       break
     }
  od;

  /* Step 4. */
  atomic {
    if
    :: lease.state == REVOKED ->
       /* P5: the segment that the lease names holds the log up to its end. */
       assert(IS_FINAL(segments[slot].kind) && segments[slot].endOffset == endOffset);
       lease.state = CLOSED; lease.fenceSlot = slot - slotsAfterFence;
       lease.endOffset = endOffset; lease.possibleLoss = possibleLoss
    :: else
    fi;
    endOffset = 0; slot = 0; slotsAfterFence = 0; possibleLoss = false
  }
}

/* Runs in every reachable state in which the log is closed and no loss was declared. */
inline checkClosedLog() {
  /* P1: nothing that is or will be acknowledged lies beyond the end. */
  assert(committedOffset <= lease.endOffset);

  /* P2: a barrier that starts now fails. Seals are permanent, and the lease is no longer ACTIVE. */
  i = ~sealedMembers & 15 | (MUTATED(BARRIER_IGNORES_OWN_SEAL) -> BIT(OWNER) : 0);
  assert(!((i & BIT(OWNER)) && IS_QUORUM(i)));

  /* P1: a copy that serves tails has every acknowledged record. */
  for (i : 0 .. MEMBER_COUNT - 1) {
    assert(!(lease.ensemble & BIT(i)) || copyLength[i] >= committedOffset ||
      (MUTATED(TAIL_FROM_SHORT_COPY) -> !(sealedMembers & BIT(i)) : copyLength[i] < lease.endOffset))
  }

#ifdef WITNESS
  assert(!(committedOffset == WRITE_COUNT && ensemblePhase == SWITCHED && trimSlot > 0 && segments[0].kind == EMPTY))
#endif
}

init {
  byte index;
  atomic {
    for (index : 0 .. MEMBER_COUNT - 1) { run Member(index) }
    for (index : 0 .. SLOT_COUNT - 1) { run Collector(index) }
  }
  do
  :: d_step { lease.state == CLOSED && !lease.possibleLoss -> checkClosedLog(); skip }
  od
}
