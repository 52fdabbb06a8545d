/*
 * One epoch whose checkpoints defer their witness, and a head that the bucket rolls back at any time (R18). Run it with
 * bin/model-check.
 *
 * A record's offset is its sequence. The owner may crash, and its uncommitted records are then lost, or with its disks all
 * that are in no segment. A takeover reads the
 * head, fetches the tail, and checks the witness, each in its own step, beside the drain. witness.pml has the other epochs.
 */
#define WRITE_COUNT 4

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define FLOOR_PASSES_LAST_RECORD 1   /* a deferred witness holds no record */
#define UNSHIPPED_EVIDENCE 2         /* a record replaces the held one before it is in a segment */
#define FLOOR_BEFORE_WITNESS 3       /* releases the held record when the witness's write starts */
#define DRAIN_SKIPS_WITNESS 4        /* a drain leaves the witness of a head without a tail */
#define TAIL_ACROSS_GAP 5            /* a takeover ignores a tail that does not continue the head */
#define WITNESS_READ_FIRST 6         /* a takeover checks the witness only before the tail */
#define DEFERS_UNSHIPPED 7           /* defers the witness of a head whose last record is in no segment */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

mtype = { OPEN, CLOSED, DRAINED };
mtype logState = OPEN;

/* The log has the records after floor. checkpointed is the last sequence of the head that the owner has written. */
byte appended, committed, shipped, floor, checkpointed, head, witness, uploadingWitness, heldFloor;
/* The end of the last head whose witness is stored or deferred. No declared loss takes it unnoticed. */
byte evidenced;
bool isDeferred, isRolledBack;

#define HAS_LATER_RECORD (shipped > checkpointed || (MUTATED(UNSHIPPED_EVIDENCE) && committed > checkpointed))
#define HOLDS_LAST_RECORD (isDeferred && !HAS_LATER_RECORD && !MUTATED(FLOOR_PASSES_LAST_RECORD))
#define MAX_FLOOR (checkpointed - (HOLDS_LAST_RECORD -> 1 : 0))
#define MAX(first, second) (first > second -> first : second)

active proctype Owner() {
  do
  :: d_step { logState == OPEN && appended < WRITE_COUNT -> appended++ }
  :: d_step { logState == OPEN && committed < appended -> committed++ }
  :: d_step { logState == OPEN && shipped < committed -> shipped++ }
  :: d_step {
       logState == OPEN && checkpointed < committed ->
       heldFloor = (uploadingWitness == 0 -> MAX_FLOOR : heldFloor);
       checkpointed = committed; head = checkpointed; isDeferred = checkpointed <= shipped || MUTATED(DEFERS_UNSHIPPED);
       evidenced = (isDeferred -> checkpointed : evidenced); uploadingWitness = (isDeferred -> uploadingWitness : checkpointed)
     }
  :: d_step { logState == OPEN && isDeferred && uploadingWitness == 0 -> heldFloor = MAX_FLOOR; uploadingWitness = checkpointed; isDeferred = false }
  :: d_step { uploadingWitness > 0 -> witness = MAX(witness, uploadingWitness); uploadingWitness = 0 }
  :: d_step {
       logState == OPEN && floor < shipped && floor < MAX_FLOOR &&
         (uploadingWitness == 0 || floor < heldFloor || MUTATED(FLOOR_BEFORE_WITNESS)) ->
       floor++
     }
  :: d_step { logState == OPEN -> logState = CLOSED }
  :: d_step { logState == OPEN -> logState = CLOSED; uploadingWitness = 0 }
  :: d_step { logState == OPEN -> logState = CLOSED; uploadingWitness = 0; committed = shipped }
  od
}

active proctype Drain() {
  byte seen;
  d_step { logState == CLOSED -> seen = head }
  /* It adds a tail that continues the head, and otherwise salvages. */
  d_step { head = (head == seen && floor <= seen -> MAX(committed, head) : head) }
  d_step { witness = (floor == committed || (seen == committed && MUTATED(DRAIN_SKIPS_WITNESS)) -> witness : MAX(witness, committed)) }
  logState = DRAINED
}

active proctype Takeover() {
  byte seen, end, seenWitness;
  d_step { logState != OPEN -> seen = head; seenWitness = witness }
  if
  :: d_step { logState == DRAINED || floor == committed || (floor > seen && MUTATED(TAIL_ACROSS_GAP)) -> end = seen }
  :: d_step { logState == CLOSED && floor <= seen -> end = MAX(committed, seen) }
  fi;
  head == seen;
  d_step {
    (MUTATED(WITNESS_READ_FIRST) -> seenWitness : witness) <= end ->
    assert(end >= committed && end >= evidenced); /* P4 */
#ifdef WITNESS
    assert(!isRolledBack || witness == committed || floor == 0)
#endif
  }
}

active proctype Rollback() {
  byte earlierHead;
  earlierHead = head;
  d_step { earlierHead < head -> head = earlierHead; isRolledBack = true }
}
