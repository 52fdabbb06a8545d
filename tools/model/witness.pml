/*
 * One object whose head the bucket loses or rolls back once, and its repair (R18). Run it with bin/model-check.
 *
 * The fault strikes when the witness has the head's last write or the log of the head's epoch is drained, also during
 * activations that have read the head that is left. No log has a floor.
 * A peer that does not answer is a step that is not taken. The clock stands still, except after a fault that hides
 * an epoch from such an activation or from the witness. Only claims count as revisions; succession.pml has the others.
 * With TRANSFERS, an owner may also transfer the object (R19).
 */
#define NODE_COUNT 2
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define CLAIMS_DAMAGED_HEAD 1     /* opens the object with what is left */
#define NO_SECOND_READ 2          /* judges a head that was read before the witness */
#define WITNESS_BEFORE_HEAD 3     /* stores the witness before the claim is confirmed */
#define START_BEFORE_WITNESS 4    /* runs an epoch before its witness is stored */
#define SILENCE_IS_DENIAL 5       /* clears the witness's owner without the peer's answer */
#define LOADER_DENIES 6           /* a node that has claimed, and still loads, denies the object */
#define DRAIN_KEEPS_WITNESS 7     /* salvages records without raising the witness */
#define REPAIR_BESIDE_OWNER 8     /* does not wait for the search for an owner */
#define REVOCATION_IS_DENIAL 9    /* clears the witness's owner although a revoked log has records */
#define REPAIR_ACROSS_GAP 10      /* appends salvage that does not continue the head */
#define IGNORES_SEQUENCE 11       /* starts a claim that lacks the writes which a drain has salvaged */
#define EPOCH_IGNORES_WITNESS 12  /* a repair continues the epochs of the head that is left */
#define CLAIM_RECREATES_HEAD 13   /* a claim whose CAS finds no head creates it */
#define IGNORES_REVISION 14       /* starts a claim of a rolled-back head that has skipped an epoch */
#define DRAIN_SKIPS_WITNESS 15    /* ends a drain although the witness lacks the last checkpoint */
#define DRAIN_READS_ONCE 16       /* a drain that has salvaged does not notice a head that was put back */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define NOBODY 2
#define SELF nodes[node]
#define PEER nodes[1 - node]
#define SET(target, newOwner, newEpoch, newSequence) target.owner = newOwner; target.epoch = newEpoch; target.sequence = newSequence
#define COPY(target, source) SET(target, source.owner, source.epoch, source.sequence); target.revision = source.revision
#define CLEAR(target) SET(target, NOBODY, 0, 0); target.revision = 0
#define EQUALS(first, second) (first.owner == second.owner && first.epoch == second.epoch && first.sequence == second.sequence)
#define IS_AHEAD(first, second) (first.epoch > second.epoch || (first.epoch == second.epoch && first.sequence > second.sequence))
#define IS_SKIPPED(record, key) (key.owner != NOBODY && record.epoch > 0 && record.epoch < key.epoch && \
  ((record.revision >= key.revision && !MUTATED(IGNORES_REVISION)) || (record.sequence > key.sequence && !MUTATED(IGNORES_SEQUENCE))))
#define IS_DAMAGED(record, key) (IS_AHEAD(record, key) || IS_SKIPPED(record, key))
#define IS_UNOWNED(key) (key.owner == NOBODY || nodes[key.owner].phase == DRAINED)
#define HOLDS(state) (state.phase == LOADING || state.phase == RUNNING)
#define IS_CHECKING(state) (state.phase == HEAD_READ || state.phase == WITNESS_READ || state.phase == CHECKED || state.phase == CLAIMING)
#define HAS_READ(state, key) (IS_CHECKING(state) && EQUALS(state.seen, key))
#define IS_READ(key) (HAS_READ(nodes[0], key) || HAS_READ(nodes[1], key))
#define IS_DRAINING(state) (state.phase == CLOSED || state.phase == SALVAGING || state.phase == SALVAGED)
#define HAS_RECORDS(state) (IS_DRAINING(state) && state.sequence > state.written.sequence)

mtype = { IDLE, HEAD_READ, WITNESS_READ, CHECKED, CLAIMING, LOADING, RUNNING, CLOSED, SALVAGING, SALVAGED, DRAINED };

/* Epoch 0 is no key. The three fields identify a revision, and so stand for its ETag. */
typedef Head { byte owner = NOBODY; byte epoch; byte sequence; byte revision }
/* The log has the records after written.sequence, through sequence. */
typedef Node { mtype phase = IDLE; Head seen; Head seenWitness; Head written; byte sequence }

Head head, witness, earlierHead, lostHead;
Node nodes[NODE_COUNT];
byte clock, claimCount, usedEpochs, confirmedSequence, salvageStart, salvageEnd;
bool isHeadLost, isOwnerless;

inline startEpoch() {
  head.epoch = (head.epoch > clock -> head.epoch : clock) + 1;
  assert(!(usedEpochs & (1 << head.epoch))); /* P3 */
  usedEpochs = usedEpochs | (1 << head.epoch);
  clock = (clock > 0 -> head.epoch : 0)
}

inline mergeIntoWitness(newOwner, newEpoch, newSequence, newRevision) {
  if
  :: newEpoch > witness.epoch -> SET(witness, newOwner, newEpoch, newSequence); witness.revision = newRevision; isOwnerless = false
  :: newEpoch == witness.epoch ->
     witness.owner = (newOwner == NOBODY -> NOBODY : witness.owner);
     witness.sequence = (newSequence > witness.sequence -> newSequence : witness.sequence)
  :: else
  fi
}

inline endCheck(nextPhase) {
  CLEAR(SELF.seen); CLEAR(SELF.seenWitness); SELF.phase = nextPhase
}

proctype Incarnation(byte node) {
  do
  :: d_step { SELF.phase == IDLE -> COPY(SELF.seen, head); SELF.phase = HEAD_READ }
  /* For a name without a witness, the peer is asked at the same time, and answers. */
  :: d_step {
       SELF.phase == HEAD_READ && (witness.epoch > 0 || !HOLDS(PEER)) -> COPY(SELF.seenWitness, witness); SELF.phase = WITNESS_READ
     }
  :: d_step {
       SELF.phase == WITNESS_READ ->
       if
       :: IS_DAMAGED(SELF.seenWitness, SELF.seen) && !IS_DAMAGED(SELF.seenWitness, head) && !MUTATED(NO_SECOND_READ) -> endCheck(IDLE)
       :: else -> SELF.phase = CHECKED
       fi;
       assert(isHeadLost || !IS_DAMAGED(SELF.seenWitness, SELF.seen)) /* no intact object is refused */
     }
  :: d_step { SELF.phase == CHECKED || SELF.phase == CLAIMING -> endCheck(IDLE) }
  /* The refusal, after the peer has denied the object. */
  :: d_step {
       SELF.phase == CHECKED && IS_DAMAGED(SELF.seenWitness, SELF.seen) && (!HAS_RECORDS(PEER) || MUTATED(REVOCATION_IS_DENIAL)) &&
         (!HOLDS(PEER) || MUTATED(SILENCE_IS_DENIAL) || (MUTATED(LOADER_DENIES) && PEER.phase == LOADING)) ->
       mergeIntoWitness(NOBODY, SELF.seenWitness.epoch, 0, 0);
       isOwnerless = isOwnerless || witness.epoch == SELF.seenWitness.epoch; endCheck(IDLE)
     }
  :: d_step {
       SELF.phase == CHECKED && SELF.seenWitness.epoch < SELF.seen.epoch && !IS_DAMAGED(witness, SELF.seen) ->
       mergeIntoWitness(SELF.seen.owner, SELF.seen.epoch, SELF.seen.sequence, SELF.seen.revision); endCheck(IDLE)
     }
  :: d_step {
       SELF.phase == CHECKED && IS_UNOWNED(SELF.seen) && claimCount < MAX_EPOCH && SELF.seenWitness.epoch >= SELF.seen.epoch &&
         (!IS_DAMAGED(SELF.seenWitness, SELF.seen) || MUTATED(CLAIMS_DAMAGED_HEAD)) ->
       SELF.phase = CLAIMING;
       witness.epoch = (MUTATED(WITNESS_BEFORE_HEAD) -> head.epoch + 1 : witness.epoch)
     }
  :: d_step {
       SELF.phase == CLAIMING && (EQUALS(head, SELF.seen) || (MUTATED(CLAIM_RECREATES_HEAD) && head.epoch == 0)) ->
       COPY(head, SELF.seen);
       claimCount++; head.owner = node; head.revision++; startEpoch();
       COPY(SELF.written, head); SELF.sequence = head.sequence; endCheck(LOADING)
     }
  :: d_step { SELF.phase == LOADING && IS_DAMAGED(witness, SELF.written) -> CLEAR(SELF.written); SELF.phase = IDLE }
  :: d_step {
       SELF.phase == LOADING && (!IS_DAMAGED(witness, SELF.written) || MUTATED(CLAIMS_DAMAGED_HEAD)) ->
       if
       :: MUTATED(START_BEFORE_WITNESS)
       :: else -> mergeIntoWitness(node, SELF.written.epoch, SELF.written.sequence, SELF.written.revision)
       fi;
       assert(PEER.phase != RUNNING); /* P2 */
       assert(SELF.sequence == confirmedSequence); /* P4 */
       SELF.phase = RUNNING
     }
  :: d_step {
       !IS_DRAINING(SELF) && SELF.phase != DRAINED && SELF.phase != LOADING ->
       mergeIntoWitness(SELF.written.owner, SELF.written.epoch, SELF.written.sequence, SELF.written.revision); skip
     }
  :: d_step { SELF.phase == RUNNING && SELF.sequence < WRITE_COUNT -> SELF.sequence++; confirmedSequence = SELF.sequence }
  /* A checkpoint or a release also replaces a missing or earlier head. */
  :: d_step { SELF.phase == RUNNING -> SELF.written.sequence = SELF.sequence; COPY(head, SELF.written) }
  :: d_step {
       SELF.phase == RUNNING ->
       SELF.written.sequence = SELF.sequence; SELF.written.owner = NOBODY; COPY(head, SELF.written); SELF.phase = IDLE
     }
#ifdef TRANSFERS
  /* The target holds the object from its offer on. The sender's witness follows at any time. */
  :: d_step {
       SELF.phase == RUNNING && PEER.phase == IDLE && claimCount < MAX_EPOCH ->
       SELF.written.sequence = SELF.sequence; COPY(head, SELF.written);
       claimCount++; head.owner = 1 - node; head.revision++; startEpoch();
       COPY(SELF.written, head); COPY(PEER.written, head); PEER.sequence = head.sequence; PEER.phase = LOADING; SELF.phase = IDLE
     }
#endif
  :: d_step { HOLDS(SELF) && node == 0 -> SELF.phase = CLOSED }
  /* The drain. */
  :: d_step { SELF.phase == CLOSED && (head.owner != node || IS_DAMAGED(witness, head)) -> SELF.phase = SALVAGING }
  :: d_step {
       SELF.phase == SALVAGING ->
       salvageStart = SELF.written.sequence; salvageEnd = SELF.sequence;
       if
       :: HAS_RECORDS(SELF) && !MUTATED(DRAIN_KEEPS_WITNESS) -> mergeIntoWitness(node, SELF.written.epoch, SELF.sequence, SELF.written.revision)
       :: else
       fi;
       SELF.phase = SALVAGED
     }
  :: d_step {
       SELF.phase == SALVAGED && (!EQUALS(head, SELF.written) || MUTATED(DRAIN_READS_ONCE)) ->
       assert(!EQUALS(head, SELF.written) || !IS_DAMAGED(witness, head)); /* a head that is back needs no repair */
       SELF.phase = DRAINED
     }
  :: d_step {
       (SELF.phase == CLOSED || SELF.phase == SALVAGED) && EQUALS(head, SELF.written) ->
       if
       :: HAS_RECORDS(SELF) ->
          head.owner = NOBODY; head.sequence = SELF.sequence; mergeIntoWitness(NOBODY, head.epoch, head.sequence, head.revision)
       :: !HAS_RECORDS(SELF) && !IS_DAMAGED(witness, head) && !MUTATED(DRAIN_SKIPS_WITNESS) ->
          mergeIntoWitness(head.owner, head.epoch, head.sequence, head.revision)
       :: else
       fi;
       SELF.phase = DRAINED
     }
  od
}

proctype Repair() {
  d_step {
    IS_DAMAGED(witness, head) &&
      (isOwnerless || MUTATED(REPAIR_BESIDE_OWNER)) ->
    assert(nodes[0].phase != RUNNING && nodes[1].phase != RUNNING); /* P2 */
    if
    :: salvageEnd > salvageStart && (salvageStart <= head.sequence || MUTATED(REPAIR_ACROSS_GAP)) ->
       assert(salvageStart <= head.sequence); /* P5 */
       head.sequence = salvageEnd;
#ifdef WITNESS
       assert(false)
#endif
    :: else
    fi;
    /* Only then does it ask the operator to accept a loss. */
    confirmedSequence = (head.sequence < witness.sequence -> head.sequence : confirmedSequence);
    assert(head.sequence == confirmedSequence); /* P4 */
    head.owner = NOBODY; head.revision++;
    head.epoch = (MUTATED(EPOCH_IGNORES_WITNESS) || head.epoch > witness.epoch -> head.epoch : witness.epoch); startEpoch();
    COPY(witness, head); isOwnerless = false
  }
}

init {
  atomic { run Incarnation(0); run Incarnation(1); run Repair() }
  d_step { COPY(earlierHead, head) }
  d_step {
    IS_AHEAD(head, earlierHead) &&
      (witness.sequence == head.sequence || (nodes[0].phase == DRAINED && head.epoch == nodes[0].written.epoch)) ->
    clock = (witness.epoch < head.epoch || IS_READ(earlierHead) -> head.epoch : 0);
    COPY(lostHead, head); COPY(head, earlierHead); CLEAR(earlierHead); isHeadLost = true
  }
  /* The operator may put the head back instead of a repair. */
  d_step { IS_AHEAD(witness, head) && IS_AHEAD(lostHead, head) -> COPY(head, lostHead); CLEAR(lostHead) }
}
