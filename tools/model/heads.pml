/*
 * One object's head under claims, checkpoints, releases, transfers and drains (R4, R12 to R14, R19,
 * and step 5 of recovery), by several incarnations at once. Run it with bin/model-check.
 *
 * The logs are reduced to what log.pml shows about them: closing a log keeps every committed write
 * and a prefix of the rest, and nothing else commits or passes a barrier afterwards.
 *
 * No process is ever obliged to take a step. That covers crashes, pauses, outages and spurious
 * rejections, and lets a CAS land after any delay. An incarnation whose log is closed does not know
 * it, and keeps writing to the head.
 *
 * TRANSFERS adds R19, which multiplies the states.
 *
 * Writes are numbered in the order in which handlers make them. A history or an object's state is
 * the set of its writes, as a bit mask.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define CLAIM_BEFORE_CLOSE 1          /* claims from an owner whose log is still open */
#define CLAIM_WITHOUT_TAIL 2          /* starts the epoch at the end of the last checkpoint */
#define CLAIM_KEEPS_EPOCH 3           /* does not raise the epoch */
#define SERVE_UNCONFIRMED_CLAIM 4     /* runs handlers although the claim was superseded */
#define UNCONDITIONAL_CHECKPOINT 5    /* an owner overwrites the head without If-Match */
#define FLOOR_BEFORE_CONFIRMATION 6   /* trims the log once the checkpoint is sent */
#define RELEASE_BEFORE_COMMIT 7       /* releases while a write can still commit */
#define RESUME_AFTER_RELEASE 8        /* takes an unanswered release as not applied */
#define DROP_BEFORE_RELEASE 9         /* takes an unanswered release as applied */
#define DRAIN_TRUSTS_SUPERSEDED 10    /* takes a lost race for another node's claim */
#define CLAIM_KEEPS_OFFER 11          /* an offer outlives the target's own claim */
#define OFFER_OF_FORMER_OWNER 12      /* an offer counts without a head write after its acceptance */
#define START_ANY_EPOCH 13            /* starts an epoch that is not above the offer's */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define NOBODY 255
#define BIT(index) (1 << (index))
#define INCLUDES(set, subset) (((set) & (subset)) == (subset))

/*
 * The head's writers: the incarnations, a drainer, and a request that its sender has forgotten.
 * NOTICE only holds the last transferred head, which may reach its target late and repeatedly.
 */
#define DRAINER NODE_COUNT
#define ORPHAN (NODE_COUNT + 1)
#define NOTICE (NODE_COUNT + 2)
#define WRITER_COUNT (NODE_COUNT + 3)

typedef Head { byte owner = NOBODY; byte epoch; byte history }

/* Every body is unique (R4), so an ETag is reduced to whether it is still the current one. */
typedef Writer { Head body; bool hasCurrentEtag; bool pending; bool applied }

typedef Write { byte node; byte epoch; byte predecessors }

typedef Log { byte records; bool closed }

mtype = { ABSENT, PREPARING, CLAIMING, RESIDENT, CHECKPOINTING, RELEASING };

typedef Activation { mtype phase = ABSENT; byte epoch; byte state; byte ownWrites }

Head head;
Writer writers[WRITER_COUNT];
Write writes[WRITE_COUNT];
Log logs[NODE_COUNT];
Activation activations[NODE_COUNT];
byte offerEpochs[NODE_COUNT]; /* the sender's epoch in a node's prepared offer, or 0 */
byte writeCount, committed;

/* Scratch variables, meaningful only inside one d_step. */
hidden byte i, j, tail;

#ifdef WITNESS
bool sawLateClaim, sawRelease, sawDrainedTail, sawTransfer;
#define RECORD(event) event = true
#else
#define RECORD(event) skip
#endif

#define IS_SERVING(node) (activations[node].phase == RESIDENT || activations[node].phase == CHECKPOINTING)

inline copyHead(target, source) {
  target.owner = source.owner; target.epoch = source.epoch; target.history = source.history
}

/* The records of the head's epoch in its owner's log. */
inline findTail(someHead) {
  tail = 0;
  for (i : 0 .. WRITE_COUNT - 1) {
    if
    :: someHead.owner != NOBODY && (logs[someHead.owner].records & BIT(i)) &&
       writes[i].epoch == someHead.epoch -> tail = tail | BIT(i)
    :: else
    fi
  }
}

inline readHead(writer) {
  copyHead(writers[writer].body, head); writers[writer].hasCurrentEtag = true
}

inline forgetRequest(writer) {
  writers[writer].pending = false; writers[writer].applied = false;
  writers[writer].body.owner = NOBODY; writers[writer].body.epoch = 0; writers[writer].body.history = 0
}

inline forgetHead(writer) { forgetRequest(writer); writers[writer].hasCurrentEtag = false }

/* The sender stops waiting, and the request can still land. */
inline orphanRequest(writer) {
  copyHead(writers[ORPHAN].body, writers[writer].body);
  writers[ORPHAN].hasCurrentEtag = writers[writer].hasCurrentEtag;
  writers[ORPHAN].pending = true;
  forgetRequest(writer)
}

inline dropObject(node) {
  forgetHead(node);
  activations[node].phase = ABSENT; activations[node].epoch = 0;
  activations[node].state = 0; activations[node].ownWrites = 0
}

/* A request whose ETag is stale reads back as another writer's, even if it was applied before. */
#define IS_SUPERSEDED(writer) (!writers[writer].hasCurrentEtag)
#define CAN_ORPHAN(writer) (writers[writer].pending && !writers[ORPHAN].pending)

/* The bucket's side of one writer's requests. */
proctype Bucket(byte writer) {
  do
  :: d_step {
       writers[writer].pending && (writers[writer].hasCurrentEtag ||
         (MUTATED(UNCONDITIONAL_CHECKPOINT) && writer < NODE_COUNT && activations[writer].phase == CHECKPOINTING)) ->
       assert(INCLUDES(writers[writer].body.history, head.history)); /* P5: history only grows */
       copyHead(head, writers[writer].body);
       for (i : 0 .. WRITER_COUNT - 1) { writers[i].hasCurrentEtag = (i == writer) }
       writers[writer].pending = false; writers[writer].applied = true;
       forgetHead(ORPHAN)
     }
  od
}

#define SELF activations[node]
#define REQUEST writers[node]
#define TARGET ((node + 1) % NODE_COUNT)
#define COMMITTED_STATE (SELF.state & ~(SELF.ownWrites & ~committed))

inline sendCheckpoint(newOwner, newPhase) {
  REQUEST.body.owner = newOwner; REQUEST.body.epoch = SELF.epoch; REQUEST.body.history = COMMITTED_STATE;
  REQUEST.pending = true; SELF.phase = newPhase
}

proctype Incarnation(byte node) {
  do
  /* R12. A head that names this incarnation while the object is absent is a late claim (R14). */
  :: d_step { SELF.phase == ABSENT && head.epoch < MAX_EPOCH -> readHead(node); SELF.phase = PREPARING }
  :: d_step { SELF.phase == PREPARING -> dropObject(node) }
  :: d_step {
       SELF.phase == PREPARING && (REQUEST.body.owner == NOBODY || REQUEST.body.owner == node ||
         logs[REQUEST.body.owner].closed || MUTATED(CLAIM_BEFORE_CLOSE)) ->
       findTail(REQUEST.body);
       if
       :: REQUEST.body.owner == node -> RECORD(sawLateClaim)
       :: REQUEST.body.owner != node && !MUTATED(CLAIM_WITHOUT_TAIL) -> REQUEST.body.history = REQUEST.body.history | tail
       :: else
       fi;
       REQUEST.body.epoch = REQUEST.body.epoch + (MUTATED(CLAIM_KEEPS_EPOCH) -> 0 : 1);
       REQUEST.body.owner = node; REQUEST.pending = true; SELF.phase = CLAIMING;
       offerEpochs[node] = (MUTATED(CLAIM_KEEPS_OFFER) -> offerEpochs[node] : 0)
     }
  :: d_step {
       SELF.phase == CLAIMING && (REQUEST.applied || (MUTATED(SERVE_UNCONFIRMED_CLAIM) && IS_SUPERSEDED(node))) ->
       SELF.epoch = REQUEST.body.epoch; SELF.state = REQUEST.body.history; SELF.phase = RESIDENT;
       forgetRequest(node)
     }
  :: d_step { SELF.phase == CLAIMING && IS_SUPERSEDED(node) -> dropObject(node) }
  :: d_step { SELF.phase == CLAIMING && CAN_ORPHAN(node) -> orphanRequest(node); dropObject(node) }

  /* A handler makes a write. A closed log does not store it, and it never commits. */
  :: d_step {
       IS_SERVING(node) && writeCount < WRITE_COUNT ->
       writes[writeCount].node = node; writes[writeCount].epoch = SELF.epoch;
       writes[writeCount].predecessors = SELF.state;
       SELF.state = SELF.state | BIT(writeCount); SELF.ownWrites = SELF.ownWrites | BIT(writeCount);
       logs[node].records = logs[node].records | (logs[node].closed -> 0 : BIT(writeCount));
       writeCount++
     }
  /* The oldest uncommitted record commits. */
  :: d_step { logs[node].records & ~committed -> tail = logs[node].records & ~committed; committed = committed | (tail & -tail) }

  /* A checkpoint holds committed writes only (R13). Its confirmation raises the floor. */
  :: d_step {
       SELF.phase == RESIDENT && (SELF.ownWrites & committed) ->
       sendCheckpoint(node, CHECKPOINTING)
     }
  :: d_step {
       SELF.phase == CHECKPOINTING && !logs[node].closed && (REQUEST.applied || MUTATED(FLOOR_BEFORE_CONFIRMATION)) ->
       logs[node].records = logs[node].records & ~REQUEST.body.history
     }
  :: d_step { SELF.phase == CHECKPOINTING && REQUEST.applied -> forgetRequest(node); SELF.phase = RESIDENT }

  /* R14. */
  :: d_step {
       SELF.phase == RESIDENT && (INCLUDES(committed, SELF.ownWrites) || MUTATED(RELEASE_BEFORE_COMMIT)) ->
       sendCheckpoint(NOBODY, RELEASING)
     }
  :: d_step {
       SELF.phase == RELEASING && REQUEST.applied ->
       if
       :: REQUEST.body.owner == NOBODY -> RECORD(sawRelease)
       :: else -> copyHead(writers[NOTICE].body, REQUEST.body); writers[NOTICE].hasCurrentEtag = REQUEST.hasCurrentEtag
       fi;
       dropObject(node)
     }
  :: d_step { MUTATED(RESUME_AFTER_RELEASE) && SELF.phase == RELEASING && CAN_ORPHAN(node) -> orphanRequest(node); SELF.phase = RESIDENT }
  :: d_step { MUTATED(DROP_BEFORE_RELEASE) && SELF.phase == RELEASING && CAN_ORPHAN(node) -> orphanRequest(node); dropObject(node) }

#ifdef TRANSFERS
  /* R19. The target accepts an offer, and the sender's next head write succeeds. */
  :: d_step {
       SELF.phase == RESIDENT && (REQUEST.hasCurrentEtag || MUTATED(OFFER_OF_FORMER_OWNER)) ->
       offerEpochs[TARGET] = SELF.epoch
     }
  /* The sender cannot know whether the offer still exists. */
  :: d_step {
       SELF.phase == RESIDENT && INCLUDES(committed, SELF.ownWrites) && SELF.epoch < MAX_EPOCH ->
       sendCheckpoint(TARGET, RELEASING); REQUEST.body.epoch++
     }
  :: d_step {
       SELF.phase == ABSENT && writers[NOTICE].body.owner == node && writers[NOTICE].body.epoch < MAX_EPOCH ->
       copyHead(REQUEST.body, writers[NOTICE].body); REQUEST.hasCurrentEtag = writers[NOTICE].hasCurrentEtag;
       SELF.phase = PREPARING
     }
  :: d_step {
       SELF.phase == PREPARING && REQUEST.body.owner == node && offerEpochs[node] != 0 &&
         (REQUEST.body.epoch > offerEpochs[node] || MUTATED(START_ANY_EPOCH)) ->
       RECORD(sawTransfer); offerEpochs[node] = 0;
       SELF.epoch = REQUEST.body.epoch; SELF.state = REQUEST.body.history; SELF.phase = RESIDENT;
       forgetRequest(node)
     }
#endif

  /* An owner loses its head only after its log was closed, or after its own release. */
  :: d_step {
       (SELF.phase == CHECKPOINTING || SELF.phase == RELEASING) && IS_SUPERSEDED(node) ->
       assert(MUTATION != 0 || logs[node].closed || (SELF.phase == RELEASING && REQUEST.applied));
       dropObject(node)
     }
  od
}

/* Closes a log at any time, which includes every false suspicion. */
proctype Recovery(byte node) {
  byte end;
  atomic {
    select (end : 0 .. WRITE_COUNT);
    logs[node].records = logs[node].records & (committed | (BIT(end) - 1));
    logs[node].closed = true; end = 0
  }
}

/* Moves the tail of a closed log into the head, and then deletes the log. */
proctype Drainer() {
  byte node;
  do
  :: atomic { select (node : 0 .. NODE_COUNT - 1) }
     d_step { logs[node].closed && logs[node].records -> readHead(DRAINER) }
     if
     :: writers[DRAINER].body.owner != node -> d_step { logs[node].records = 0; forgetHead(DRAINER) }
     :: else ->
        d_step {
          findTail(writers[DRAINER].body);
          if
          :: tail & ~writers[DRAINER].body.history -> RECORD(sawDrainedTail)
          :: else
          fi;
          writers[DRAINER].body.history = writers[DRAINER].body.history | tail;
          writers[DRAINER].body.owner = NOBODY; writers[DRAINER].pending = true
        }
        if
        :: d_step { writers[DRAINER].applied -> logs[node].records = 0; forgetHead(DRAINER) }
        /* The winner may be a late checkpoint of the dead owner, so the head is read again. */
        :: d_step {
             IS_SUPERSEDED(DRAINER) ->
             logs[node].records = (MUTATED(DRAIN_TRUSTS_SUPERSEDED) -> 0 : logs[node].records);
             forgetHead(DRAINER)
           }
        fi
     fi
  od
}

/* Runs in every reachable state. */
inline checkInvariants() {
  /* P1: every committed write is in the head or in the tail that the next claim will fetch. */
  findTail(head);
  assert(INCLUDES(head.history | tail, committed));

  for (i : 0 .. WRITE_COUNT - 1) {
    /* P5: the history holds exactly the writes that each of its writes was built on. */
    assert(!(head.history & BIT(i)) || (head.history & (BIT(i) - 1)) == writes[i].predecessors);
    /* P3: equal predecessors are equal sequences, which one epoch never repeats. */
    for (j : 0 .. WRITE_COUNT - 1) {
      assert(j >= i || i >= writeCount || writes[i].epoch != writes[j].epoch ||
        (writes[i].predecessors & BIT(j)))
    }
  }

  /* P2: whoever can pass a barrier has every committed write, and is the only one. */
  j = 0;
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: IS_SERVING(i) && !logs[i].closed -> j++; assert(INCLUDES(activations[i].state, committed))
    :: else
    fi
  }
  assert(j <= 1);

#ifdef WITNESS
  assert(!(sawLateClaim && sawTransfer && sawRelease && sawDrainedTail && head.history == BIT(WRITE_COUNT) - 1))
#endif
}

init {
  byte index;
  atomic {
    for (index : 0 .. ORPHAN) { run Bucket(index) }
    for (index : 0 .. NODE_COUNT - 1) { run Incarnation(index); run Recovery(index) }
    run Drainer()
  }
  do
  :: d_step { checkInvariants(); skip }
  od
}
