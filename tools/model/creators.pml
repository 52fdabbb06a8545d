/*
 * Two members that create one object, while the bucket may lose its head and witness at any time (R18).
 * Run it with bin/model-check.
 *
 * Each knows the other, and answers. permit.pml has a member that does not.
 */

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define IGNORES_DENIAL 1       /* claims without asking a node to which it has denied the object */
#define CLEARS_AFTER_ANSWER 2  /* forgets a denial that it has made during its own question */
#define CLAIMANT_DENIES 3      /* denies the object while its claim is in flight */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define OTHER (1 - _pid)

mtype = { IDLE, ASKING, ANSWERED, READY, CLAIMING, OWNER };
mtype phase[2] = IDLE;
bool hasDenied[2], isRepeating[2], hasHead;

active [2] proctype Creator() {
  do
  :: d_step { phase[_pid] == IDLE && !hasHead -> hasDenied[_pid] = false; isRepeating[_pid] = false; phase[_pid] = ASKING }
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
  :: d_step { phase[_pid] == ANSWERED -> hasDenied[_pid] = hasDenied[_pid] && !MUTATED(CLEARS_AFTER_ANSWER); phase[_pid] = READY }
  :: d_step { phase[_pid] == READY && hasDenied[_pid] -> hasDenied[_pid] = false; isRepeating[_pid] = true; phase[_pid] = ASKING }
  :: d_step { phase[_pid] == READY && (!hasDenied[_pid] || MUTATED(IGNORES_DENIAL)) -> phase[_pid] = CLAIMING }
  :: d_step { phase[_pid] == CLAIMING && hasHead -> phase[_pid] = IDLE }
  :: d_step {
       phase[_pid] == CLAIMING && !hasHead -> hasHead = true; phase[_pid] = OWNER;
       assert(phase[OTHER] != OWNER) /* P3 */
     }
  od
}

active proctype Loss() {
  d_step { hasHead -> hasHead = false };
#ifdef WITNESS
  assert(phase[0] != READY)
#endif
}
