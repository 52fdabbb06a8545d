/*
 * Two members that create one object, while the bucket may lose its head and witness at any time (R18).
 * Run it with bin/model-check.
 *
 * Each knows the other, and answers. permit.pml has a member that does not. The owner may move the object once, to a third member,
 * but not while the first question to it is in flight.
 */

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define IGNORES_DENIAL 1       /* claims without asking a node to which it has denied the object */
#define CLEARS_AFTER_ANSWER 2  /* forgets a denial that it has made during its own question */
#define CLAIMANT_DENIES 3      /* denies the object while its claim is in flight */
#define ASKS_ONLY_RIVAL 4      /* does not ask the third member again */
#define ASKS_THIRD_FIRST 5     /* asks the third member again before the rival has answered */
#define MOVES_DURING_SEARCH 6  /* drops that assumption, which the implementation does not enforce */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define OTHER (1 - _pid)

mtype = { IDLE, ASKING, ANSWERED, READY, CLAIMING, OWNER };
mtype phase[2] = IDLE;
bool hasDenied[2], isRepeating[2], hasHead, isMoved;

active [2] proctype Creator() {
  do
  /* The third member may deny the object at once. */
  :: d_step { phase[_pid] == IDLE && !hasHead && !isMoved -> hasDenied[_pid] = false; isRepeating[_pid] = false; phase[_pid] = ASKING }
  /* The other node handles the question. */
  :: d_step {
       phase[_pid] == ASKING ->
       if
       :: phase[OTHER] == OWNER || (phase[OTHER] == CLAIMING && !MUTATED(CLAIMANT_DENIES)) -> phase[_pid] = IDLE
       /* The higher process id answers as the owner while it asks again. */
       :: OTHER == 1 && isRepeating[OTHER] && (phase[OTHER] == ASKING || phase[OTHER] == ANSWERED) -> phase[_pid] = IDLE
       :: else -> hasDenied[OTHER] = true; phase[_pid] = ANSWERED
       fi
     }
  :: d_step {
       phase[_pid] == ANSWERED -> hasDenied[_pid] = hasDenied[_pid] && !MUTATED(CLEARS_AFTER_ANSWER);
       phase[_pid] = (isRepeating[_pid] && isMoved && !MUTATED(ASKS_ONLY_RIVAL) && !MUTATED(ASKS_THIRD_FIRST) -> IDLE : READY)
     }
  :: d_step { phase[_pid] == READY && hasDenied[_pid] -> hasDenied[_pid] = false; isRepeating[_pid] = true;
       phase[_pid] = (isMoved && MUTATED(ASKS_THIRD_FIRST) -> IDLE : ASKING) }
  :: d_step { phase[_pid] == READY && (!hasDenied[_pid] || MUTATED(IGNORES_DENIAL)) -> phase[_pid] = CLAIMING }
  :: d_step { phase[_pid] == CLAIMING && hasHead -> phase[_pid] = IDLE }
  :: d_step {
       phase[_pid] == CLAIMING && !hasHead -> hasHead = true; phase[_pid] = OWNER;
       assert(phase[OTHER] != OWNER && !isMoved) /* P3 */
     }
  :: d_step {
       phase[_pid] == OWNER && hasHead && (phase[OTHER] != ASKING || isRepeating[OTHER] || MUTATED(MOVES_DURING_SEARCH)) ->
       isMoved = true; phase[_pid] = IDLE
     }
  od
}

active proctype Loss() {
  d_step { hasHead -> hasHead = false };
#ifdef WITNESS
  assert(phase[0] != READY)
#endif
}
