/*
 * A transfer that a record in the source's log decides, so that the target starts before any head names it. This is the
 * design of journal/decisions/transfer-by-record.md, whose rules the comments name. Run it with bin/model-check.
 *
 * One object and three nodes, of which node 0 starts as the owner. Writes are bits, so a history is a mask. A head's
 * content stands for its ETag, and each CAS may land at any time, also after its node's log has closed. Logs keep their
 * writes until the drain; succession.pml and deferral.pml have their floors. Each option adds one kind of fault:
 *
 *   HEIRS    a closed log may name an heir (R22)
 *   LOSSES   a log may close without its record, or stay blocked (R10), and an operator may delete the object by force
 *   DAMAGE   once, the bucket loses the head, or rolls back the head or the witness (R18)
 */
#define NODE_COUNT 3
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef MOVE_COUNT
#define MOVE_COUNT 2
#endif
#ifndef FAILURE_COUNT
#define FAILURE_COUNT 2
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define MOVE_BEFORE_CLAIM 1            /* -DLOSSES T1: a target moves the object on before a head names it */
#define NOTICE_BEFORE_COMMIT 2         /* T2: the notice leaves before the record is committed */
#define CLAIM_KEEPS_OFFER 3            /* T3: an offer outlasts the target's own claim */
#define START_WITHOUT_OFFER 4          /* T3: a repeated notice starts the epoch again */
#define DENIAL_KEEPS_OFFER 5           /* -DDAMAGE T3: an offer outlasts the target's denial of the object */
#define TARGET_IGNORES_LEASE 6         /* -DLOSSES T4: an unclaimed target serves after the source's lease has expired */
#define TARGET_IGNORES_OWNER 7         /* -DLOSSES T5: a target takes any head of its epoch for its claim */
#define CLAIM_IGNORES_RECORD 8         /* T6: a takeover does not look for the record */
#define RECORD_OF_ANY_EPOCH 9          /* T6: a takeover follows the record of an earlier epoch */
#define HEIR_IGNORES_RECORD 10         /* -DHEIRS T6: an heir inherits beside the record */
#define HEIR_PRECEDES_RECORD 11        /* -DHEIRS T6: a takeover follows a closed heir and not the record */
#define DELETION_IGNORES_RECORD 12     /* -DLOSSES T6: a command replaces a head because its log has no tail */
#define SOURCE_RECLAIMS 13             /* T7: the source takes the head for a late claim of its own */
#define SOURCE_DENIES 14               /* -DDAMAGE T7: the source denies the object once it has stopped */
#define FLOOR_BEFORE_HEAD 15           /* T8: the floor passes the record once the notice has left */
#define FLOOR_BEFORE_WITNESS 16        /* -DDAMAGE T8: it passes the record once the head is stored */
#define SOURCE_DRAIN_IGNORES_RECORD 17 /* T9: the source's log is drained because it has no tail */
#define SOURCE_DRAIN_SKIPS_WITNESS 18  /* -DDAMAGE T9: it is drained before the witness of the transfer head */
#define SOURCE_DRAIN_KEEPS_WITNESS 19  /* -DDAMAGE T9: beside a damaged head, it does not raise the witness to the target */
#define TARGET_DRAIN_BEFORE_HEAD 20    /* T10: the target's log is drained because the head does not name it */
#define LOSS_KEEPS_EPOCH 21            /* -DLOSSES T11: a declared loss does not cover the next epoch */
#define DELETION_KEEPS_EPOCH 22        /* -DLOSSES T11: a deletion beside a blocked log does not cover it */
#define HEIR_REUSES_EPOCH 23           /* -DHEIRS -DDAMAGE T11: an heir's epoch may be the next one */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define NOBODY NODE_COUNT
#define SELF nodes[me]
#define MAX(first, second) (first > second -> first : second)
#define SET(target, newOwner, newEpoch, newWrites) target.owner = newOwner; target.epoch = newEpoch; target.writes = newWrites
#define COPY(target, source) SET(target, source.owner, source.epoch, source.writes); target.lostEpoch = source.lostEpoch; target.skippedEpoch = source.skippedEpoch
#define CLEAR(target) SET(target, 0, 0, 0); target.lostEpoch = 0; target.skippedEpoch = 0
#define EQUALS(first, second) (first.owner == second.owner && first.epoch == second.epoch && first.writes == second.writes)
#define IS_BEHIND(key) (witness.epoch > key.epoch || (witness.epoch > key.lostEpoch && (witness.writes & ~key.writes) != 0) || \
  witness.epoch == key.skippedEpoch || (witness.epoch == key.epoch && key.owner != NOBODY && witness.owner != key.owner))
#define HEIR_EPOCH(key) (key.epoch + 2 - MUTATED(HEIR_REUSES_EPOCH))
#define IS_CLOSED(node) (nodes[node].log == CLOSED || nodes[node].log == DRAINED)
#define GET_TAIL(node, ofEpoch) (nodes[node].tailEpoch == ofEpoch -> nodes[node].tail : 0)
#define HAS_RECORD(key) (nodes[key.owner].recordEpoch == key.epoch)
#define HAS_HEIR(node) (nodes[node].heir != NOBODY)
#define IS_RUNNING(node) (nodes[node].phase == UNCLAIMED || nodes[node].phase == CLAIMED || nodes[node].phase == OWNING)
#define IS_IDLE(node) (nodes[node].log == ACTIVE && nodes[node].phase == IDLE)
/* T4. A loss is declared only after the lease has expired. */
#define IS_SERVING(node) (nodes[node].log == ACTIVE && IS_RUNNING(node) && \
  (nodes[node].phase == OWNING || !nodes[nodes[node].base.owner].isExpired || MUTATED(TARGET_IGNORES_LEASE)))
/* A node with an open log also replaces a missing or earlier head (R18). */
#define MAY_REPLACE(key) (EQUALS(head, key) || (SELF.log == ACTIVE && hasDamage && \
  (head.epoch < key.epoch || (head.epoch == key.epoch && head.owner == key.owner && head.writes < key.writes))))

mtype = { ACTIVE, BLOCKED, CLOSED, DRAINED, IDLE, UNCLAIMED, CLAIMED, OWNING, STOPPED, TRANSFERRED, HAS_READ, PREPARED, WRITTEN };

/* Epoch 0 is no key. A loss or a deletion may have removed the writes through lostEpoch.
   A witness of skippedEpoch is from another branch, which the revisions show (R18). */
typedef Head { byte owner; byte epoch; byte writes; byte lostEpoch; byte skippedEpoch }

/* base is the head that its next CAS replaces. An offer has the epoch that it leads to. */
typedef Node {
  mtype log = ACTIVE; mtype phase = IDLE; Head base; byte epoch; byte state; byte tailEpoch; byte tail;
  byte offerEpoch; byte target; byte recordEpoch; byte stopEpoch; byte heir = NOBODY; bool isHeirUsed; bool isExpired
}

Head head, witness, earlier;
Node nodes[NODE_COUNT];
byte writeCount, moveCount, failureCount, writeEpochs[WRITE_COUNT], writers[WRITE_COUNT], index;
bool hasDamage, isOwnerless;

/* The last notice, which can arrive late and repeatedly. */
Head noticeBase;
byte noticeTarget, noticeEpoch, noticeState;

/* A node that claims is not idle for other purposes. */
byte claimant = NOBODY;

inline storeWitness(newOwner, newEpoch, newWrites) {
  if
  :: newEpoch > witness.epoch -> SET(witness, newOwner, newEpoch, newWrites)
  :: newEpoch == witness.epoch -> witness.writes = witness.writes | newWrites
  :: else
  fi
}

inline startEpoch(node, newPhase, newBase, newEpoch, newState) {
  nodes[node].phase = newPhase; COPY(nodes[node].base, newBase); nodes[node].epoch = newEpoch; nodes[node].state = newState
}

inline dropObject() {
  SELF.phase = IDLE; CLEAR(SELF.base); SELF.epoch = 0; SELF.state = 0
}

inline endOffer(node) {
  nodes[node].offerEpoch = (MUTATED(CLAIM_KEEPS_OFFER) -> nodes[node].offerEpoch : 0)
}

inline checkAnswer() {
  for (index : 0 .. NODE_COUNT - 1) { assert(index == me || !IS_SERVING(index)) } /* P2 */
  assert(SELF.epoch > head.lostEpoch && !isOwnerless); /* P2 */
  for (index : 0 .. writeCount - 1) {
    assert(writeEpochs[index] < SELF.epoch || (writeEpochs[index] == SELF.epoch && writers[index] == me)); /* P3 */
    /* P1, P4: a write is missing exactly if a loss or a deletion has removed it. */
    assert(((SELF.state & (1 << index)) == 0) == (writeEpochs[index] <= head.lostEpoch && (head.writes & (1 << index)) == 0))
  }
  index = 0
}

inline offerTo(node) {
  moveCount++; nodes[node].offerEpoch = SELF.epoch + 1; SELF.target = node; SELF.phase = STOPPED
}

#define MAY_MOVE(node) (SELF.log == ACTIVE && IS_IDLE(node) && moveCount < MOVE_COUNT && SELF.epoch < MAX_EPOCH && \
  (SELF.phase == OWNING || (MUTATED(MOVE_BEFORE_CLAIM) && SELF.phase == UNCLAIMED)))

inline inheritObject() {
  startEpoch(me, UNCLAIMED, head, HEIR_EPOCH(head), head.writes); SELF.state = SELF.state | GET_TAIL(head.owner, head.epoch);
  nodes[head.owner].isHeirUsed = true; endOffer(me)
}

proctype Host(byte me) {
  do
  :: d_step { IS_SERVING(me) -> checkAnswer() }
  :: d_step {
       IS_SERVING(me) && writeCount < WRITE_COUNT ->
       SELF.tail = GET_TAIL(me, SELF.epoch) | (1 << writeCount); SELF.tailEpoch = SELF.epoch; SELF.state = SELF.state | SELF.tail;
       writeEpochs[writeCount] = SELF.epoch; writers[writeCount] = me; writeCount++
     }
  :: d_step {
       SELF.phase == OWNING && SELF.state != SELF.base.writes && MAY_REPLACE(SELF.base) ->
       SELF.base.writes = SELF.state; COPY(head, SELF.base)
     }

  /* The source. No checkpoint is unresolved when it stops (T1), and the new epoch is the next number (T2). */
  :: d_step { MAY_MOVE((me + 1) % NODE_COUNT) -> offerTo((me + 1) % NODE_COUNT); skip }
  /* The first target is node 1, by symmetry. */
  :: d_step { moveCount > 0 && MAY_MOVE((me + 2) % NODE_COUNT) -> offerTo((me + 2) % NODE_COUNT); skip }
  :: d_step { SELF.phase == STOPPED && SELF.log == ACTIVE -> SELF.recordEpoch = SELF.epoch; SELF.phase = TRANSFERRED }
  :: d_step {
       (SELF.phase == TRANSFERRED || (SELF.phase == STOPPED && MUTATED(NOTICE_BEFORE_COMMIT))) && noticeEpoch <= SELF.epoch ->
       COPY(noticeBase, SELF.base); noticeBase.owner = me; noticeTarget = SELF.target; noticeEpoch = SELF.epoch + 1; noticeState = SELF.state
     }
  :: d_step { SELF.phase == TRANSFERRED && MAY_REPLACE(SELF.base) -> COPY(head, SELF.base); SET(head, SELF.target, SELF.epoch + 1, SELF.state) }
  :: d_step {
       SELF.phase == TRANSFERRED && SELF.log == ACTIVE &&
         ((head.epoch > SELF.epoch && (witness.epoch > SELF.epoch || MUTATED(FLOOR_BEFORE_WITNESS))) || (MUTATED(FLOOR_BEFORE_HEAD) && noticeEpoch > SELF.epoch)) ->
       dropObject()
     }
  :: d_step { SELF.log == ACTIVE && SELF.phase != TRANSFERRED && SELF.recordEpoch > 0 -> SELF.recordEpoch = 0 }

  /* The target, and an heir. */
  :: d_step {
       IS_IDLE(me) && claimant != me && noticeTarget == me && noticeEpoch > 0 && (SELF.offerEpoch == noticeEpoch || MUTATED(START_WITHOUT_OFFER)) ->
       SELF.offerEpoch = 0; startEpoch(me, UNCLAIMED, noticeBase, noticeEpoch, noticeState)
     }
#ifdef HEIRS
  :: d_step {
       IS_IDLE(me) && claimant != me && head.owner != NOBODY && nodes[head.owner].heir == me && !nodes[head.owner].isHeirUsed &&
         witness.epoch == head.epoch && !IS_BEHIND(head) && head.epoch < MAX_EPOCH && nodes[head.owner].stopEpoch != head.epoch && (!HAS_RECORD(head) || MUTATED(HEIR_IGNORES_RECORD)) ->
       inheritObject(); skip
     }
  :: d_step { HAS_HEIR(me) && nodes[SELF.heir].log == ACTIVE && nodes[SELF.heir].phase != UNCLAIMED && nodes[SELF.heir].phase != CLAIMED -> SELF.heir = NOBODY }
#endif
  /* T5. The claim has the state at the start, and another node may have written it. */
  :: d_step {
       SELF.phase == UNCLAIMED && MAY_REPLACE(SELF.base) ->
       COPY(head, SELF.base); SET(head, me, SELF.epoch, SELF.state & ~GET_TAIL(me, SELF.epoch)); SELF.phase = CLAIMED
     }
  :: d_step {
       SELF.phase == UNCLAIMED && head.epoch >= SELF.epoch ->
       if
       :: head.epoch == SELF.epoch && (head.owner == me || MUTATED(TARGET_IGNORES_OWNER)) -> SELF.phase = CLAIMED
       /* P2: no other head appears beside a running epoch. */
       :: else -> assert(SELF.log != ACTIVE || head.lostEpoch >= SELF.epoch || hasDamage); dropObject()
       fi
     }
  :: d_step {
       SELF.phase == CLAIMED ->
       SET(SELF.base, me, SELF.epoch, SELF.state & ~GET_TAIL(me, SELF.epoch)); storeWitness(me, SELF.epoch, SELF.base.writes); SELF.phase = OWNING
     }
  od
}

#define FOLLOWS_RECORD(key) (!MUTATED(CLAIM_IGNORES_RECORD) && !(MUTATED(HEIR_PRECEDES_RECORD) && HAS_HEIR(key.owner)) && \
  (HAS_RECORD(key) || (MUTATED(RECORD_OF_ANY_EPOCH) && nodes[key.owner].recordEpoch > 0)))
#define OLD nodes[seen.owner]
#define MAY_TAKE_OVER(node) (seen.owner == NOBODY || (IS_CLOSED(seen.owner) && !FOLLOWS_RECORD(seen) && \
  (!HAS_HEIR(seen.owner) || IS_CLOSED(OLD.heir) || OLD.heir == node)))
#define MAY_RECLAIM(node) (seen.owner == node && (nodes[node].phase == IDLE || (MUTATED(SOURCE_RECLAIMS) && nodes[node].phase == TRANSFERRED)))
#define MAY_CLAIM(node) (step == HAS_READ && seen.epoch < MAX_EPOCH && nodes[node].log == ACTIVE && \
  (MAY_RECLAIM(node) || (nodes[node].phase == IDLE && MAY_TAKE_OVER(node))))

/* Removes the owner, with its tail and that of a closed heir. */
inline endOwner(next, seen) {
  COPY(next, seen); next.owner = NOBODY;
  if
  :: seen.owner == NOBODY
  :: else ->
     next.writes = next.writes | GET_TAIL(seen.owner, seen.epoch);
     if
     :: OLD.isExpired -> next.epoch = next.epoch + !MUTATED(LOSS_KEEPS_EPOCH); next.lostEpoch = next.epoch
     :: HAS_HEIR(seen.owner) && IS_CLOSED(OLD.heir) ->
        next.epoch = HEIR_EPOCH(seen); next.skippedEpoch = (MUTATED(HEIR_REUSES_EPOCH) -> 0 : seen.epoch + 1);
        next.writes = next.writes | GET_TAIL(OLD.heir, next.epoch);
        next.lostEpoch = (nodes[OLD.heir].isExpired -> next.epoch : next.lostEpoch)
     :: HAS_HEIR(seen.owner) && !IS_CLOSED(OLD.heir) -> OLD.isHeirUsed = true
     :: else
     fi
  fi
}

inline prepareClaim(node) {
  endOwner(next, seen); next.owner = node; next.epoch++; claimant = node; endOffer(node); step = PREPARED;
  if
  :: seen.owner == node -> nodes[node].stopEpoch = seen.epoch
  :: else
  fi
}

inline endAttempt() {
  CLEAR(seen); CLEAR(next); claimant = NOBODY; step = IDLE
}

/* An activation, a drain or a command. It reads the head, later the logs, and then sends its CAS. */
proctype Reader() {
  Head seen, next;
  mtype step = IDLE;
  do
  :: d_step { witness.epoch < head.epoch && !IS_BEHIND(head) -> storeWitness(head.owner, head.epoch, head.writes); skip }
  :: d_step { step == IDLE && witness.epoch == head.epoch && !IS_BEHIND(head) -> COPY(seen, head); step = HAS_READ }
  :: d_step { step == HAS_READ || (step == PREPARED && !EQUALS(head, seen)) -> endAttempt(); skip }
  /* T6. */
  :: d_step {
       step == HAS_READ && seen.owner != NOBODY && IS_CLOSED(seen.owner) && FOLLOWS_RECORD(seen) ->
       COPY(next, seen); SET(next, OLD.target, OLD.recordEpoch + 1, seen.writes | GET_TAIL(seen.owner, OLD.recordEpoch)); step = PREPARED
     }
  :: d_step { MAY_CLAIM(0) -> prepareClaim(0); skip }
  :: d_step { MAY_CLAIM(1) -> prepareClaim(1); skip }
  :: d_step { MAY_CLAIM(2) -> prepareClaim(2); skip }
  :: d_step { step == HAS_READ && seen.owner != NOBODY && MAY_TAKE_OVER(NOBODY) -> endOwner(next, seen); step = PREPARED }
#ifdef LOSSES
  :: d_step {
       step == HAS_READ && seen.owner != NOBODY &&
         (OLD.log == BLOCKED || (IS_CLOSED(seen.owner) && (!HAS_HEIR(seen.owner) || IS_CLOSED(OLD.heir)) &&
           (!HAS_RECORD(seen) || MUTATED(DELETION_IGNORES_RECORD)))) ->
       SET(next, NOBODY, (HAS_HEIR(seen.owner) -> HEIR_EPOCH(seen) : seen.epoch + (OLD.isExpired && !MUTATED(DELETION_KEEPS_EPOCH))), 0);
       next.lostEpoch = next.epoch; step = PREPARED
     }
#endif
  :: d_step {
       step == PREPARED && EQUALS(head, seen) ->
       assert(next.epoch >= seen.epoch); COPY(head, next);
       if
       :: claimant == NOBODY -> endAttempt()
       :: else -> step = WRITTEN
       fi
     }
  /* A witness of an epoch between the two heads refuses the claim too (R18). */
  :: d_step {
       step == WRITTEN ->
       if
       :: IS_BEHIND(next) || (witness.epoch > seen.epoch && (witness.epoch < next.epoch || witness.owner != claimant))
       :: else -> storeWitness(claimant, next.epoch, next.writes); startEpoch(claimant, OWNING, next, next.epoch, next.writes)
       fi;
       endAttempt()
     }
  od
}

#define HOLDS_SOURCE_DRAIN (SELF.recordEpoch > 0 && !MUTATED(SOURCE_DRAIN_IGNORES_RECORD) && \
  (head.epoch <= SELF.recordEpoch || (witness.epoch <= SELF.recordEpoch && !MUTATED(SOURCE_DRAIN_SKIPS_WITNESS))))
#define HOLDS_TAIL (SELF.tail != 0 && ((head.owner == me && head.epoch == SELF.tailEpoch) || \
  (SELF.tailEpoch > witness.epoch && !MUTATED(TARGET_DRAIN_BEFORE_HEAD)) || \
  (head.lostEpoch < SELF.tailEpoch && (SELF.tail & head.writes & ~witness.writes) != 0)))

inline finishDrain() {
  SELF.log = DRAINED; SELF.tail = 0; SELF.tailEpoch = 0; SELF.recordEpoch = 0; SELF.stopEpoch = 0
}

inline closeLog(newHeir) {
  failureCount++; SELF.log = CLOSED; SELF.heir = newHeir; SELF.offerEpoch = 0
}

#define MAY_FAIL (SELF.log == ACTIVE && failureCount < FAILURE_COUNT)

proctype Recovery(byte me) {
  do
  :: d_step { MAY_FAIL -> closeLog(NOBODY); skip }
#ifdef HEIRS
  :: d_step { MAY_FAIL && nodes[(me + 1) % NODE_COUNT].log == ACTIVE -> closeLog((me + 1) % NODE_COUNT); skip }
  :: d_step { MAY_FAIL && nodes[(me + 2) % NODE_COUNT].log == ACTIVE -> closeLog((me + 2) % NODE_COUNT); skip }
#endif
#ifdef LOSSES
  :: d_step { MAY_FAIL -> closeLog(NOBODY); SELF.log = BLOCKED; SELF.isExpired = true }
  /* What is left of a log is a prefix. */
  :: d_step { SELF.log == BLOCKED -> SELF.log = CLOSED }
  :: d_step { SELF.log == BLOCKED -> SELF.recordEpoch = 0; SELF.log = CLOSED }
  :: d_step { SELF.log == BLOCKED -> SELF.recordEpoch = 0; SELF.tail = 0; SELF.log = CLOSED }
#endif
  :: d_step { SELF.log == CLOSED && head.epoch == witness.epoch && (head.writes & ~witness.writes) != 0 -> witness.writes = witness.writes | head.writes }
  :: d_step {
       SELF.log == CLOSED && !IS_BEHIND(head) && (!HAS_HEIR(me) || IS_CLOSED(SELF.heir)) && !HOLDS_SOURCE_DRAIN && !HOLDS_TAIL ->
       finishDrain(); skip
     }
#ifdef DAMAGE
  /* The records that a damaged head lacks are salvaged, and the witness shows them. */
  :: d_step {
       SELF.log == CLOSED && IS_BEHIND(head) ->
       storeWitness(me, SELF.tailEpoch, SELF.tail);
       if
       :: SELF.recordEpoch > 0 && !MUTATED(SOURCE_DRAIN_KEEPS_WITNESS) -> storeWitness(SELF.target, SELF.recordEpoch + 1, witness.writes)
       :: else
       fi;
       finishDrain()
     }
#endif
  od
}

#ifdef DAMAGE
#define DENIES(node) (nodes[node].log == DRAINED || (nodes[node].log == ACTIVE && claimant != node && \
  (nodes[node].phase == IDLE || (MUTATED(SOURCE_DENIES) && nodes[node].phase == TRANSFERRED))))

inline askNode(node) {
  deniers = deniers | (1 << node); nodes[node].offerEpoch = (MUTATED(DENIAL_KEEPS_OFFER) -> nodes[node].offerEpoch : 0)
}

/* An activation finds damage and asks each member. A repair may replace the head once the witness is ownerless. */
proctype Search() {
  byte deniers, seenEpoch;
  d_step { IS_BEHIND(head) -> seenEpoch = witness.epoch }
  do
  :: d_step { DENIES(0) -> askNode(0); skip }
  :: d_step { DENIES(1) -> askNode(1); skip }
  :: d_step { DENIES(2) -> askNode(2); skip }
  :: d_step { deniers == 7 && IS_BEHIND(head) && witness.epoch == seenEpoch && !isOwnerless -> SET(head, NOBODY, MAX_EPOCH + 2, 0); isOwnerless = true }
  od
}
#endif

init {
  d_step { SET(head, 0, 1, 0); COPY(witness, head); startEpoch(0, OWNING, head, 1, 0) }
  atomic {
    run Host(0); run Host(1); run Host(2); run Recovery(0); run Recovery(1); run Recovery(2); run Reader();
#ifdef DAMAGE
    run Search()
#endif
  }
#ifdef DAMAGE
  if
  :: d_step { CLEAR(head); head.owner = NOBODY; hasDamage = true }
  :: d_step { COPY(earlier, head) }
     d_step { !EQUALS(head, earlier) -> COPY(head, earlier); CLEAR(earlier); hasDamage = true }
  :: d_step { COPY(earlier, witness) }
     d_step { !EQUALS(witness, earlier) -> COPY(witness, earlier); CLEAR(earlier); hasDamage = true }
  fi
#endif
#ifdef WITNESS
  /* Both logs have closed before any head named the target, and a third node has the target's write. */
  d_step { head.epoch == 1 && nodes[0].log == CLOSED && nodes[1].log == CLOSED && nodes[1].tail != 0 }
  d_step { IS_SERVING(2) -> assert(nodes[2].state == 0) }
#endif
}
