/*
 * A lease's expiry (R3) beside its revocation (R5) and a recovery without a quorum (R10). Run it
 * with bin/model-check.
 *
 * The owner and a follower are cut off from the recoverer, so no seal reaches them, and only the
 * expiry stops their commits. A revocation may happen at any time, which covers every revocation
 * timeout and a resignation. The recoverer is configured with a shorter lease than the owner, as a
 * node of the previous release is. The owner's clock may miss one tick of every five.
 */
#define LEASE_TICKS 8
#define REVOCATION_TICKS 2
#define RECOVERER_LEASE_TICKS 4
#define DRIFT_PERIOD_TICKS 5
#define RENEWAL_COUNT 3

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define WAIT_FOR_REVOCATION_TIMEOUT 1 /* R10 */
#define WAIT_FOR_OWN_DURATION 2       /* R10: the recoverer's setting replaces the stored duration */
#define STORE_REVOCATION_TIMEOUT 3    /* the lease states the revocation timeout as its duration */
#define NO_CLOCK_MARGIN 4             /* R10: one lease duration instead of 1.25 */
#define EXPIRY_FROM_REPLY 5           /* R3: the duration counts from the reply to a renewal */
#define IGNORE_UNSEEN_RENEWAL 6       /* a revoked lease never restarts the recoverer's wait */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define STORED_TICKS (MUTATED(STORE_REVOCATION_TIMEOUT) -> REVOCATION_TICKS : LEASE_TICKS)
#define ASSUMED_TICKS (MUTATED(WAIT_FOR_REVOCATION_TIMEOUT) -> REVOCATION_TICKS : \
  (MUTATED(WAIT_FOR_OWN_DURATION) -> RECOVERER_LEASE_TICKS : STORED_TICKS))
#define WAIT_TICKS (MUTATED(NO_CLOCK_MARGIN) -> ASSUMED_TICKS : (ASSUMED_TICKS * 5 + 3) / 4)
#define INCREMENT(value, limit) value = value + (value < (limit))

mtype = { ACTIVE, REVOKED, CLOSED, IDLE, SENT, APPLIED };

/* The bucket. Each version of the lease has the next counter. */
mtype leaseState = ACTIVE;
byte leaseCounter = 1;

/* The owner's memory. Ages are ticks of its clock, since a renewal was first sent. */
mtype renewalPhase = IDLE;
byte pendingAge, confirmedAge, ticksSinceDrift;

/* The recoverer's memory. */
mtype seenState = ACTIVE;
byte seenCounter = 1, renewalSeenAge;

active proctype Clock() {
  do
  :: d_step {
       INCREMENT(renewalSeenAge, WAIT_TICKS);
       INCREMENT(ticksSinceDrift, DRIFT_PERIOD_TICKS - 1);
       INCREMENT(confirmedAge, LEASE_TICKS);
       INCREMENT(pendingAge, (renewalPhase == IDLE -> 0 : LEASE_TICKS))
     }
  :: d_step {
       ticksSinceDrift == DRIFT_PERIOD_TICKS - 1 ->
       INCREMENT(renewalSeenAge, WAIT_TICKS); ticksSinceDrift = 0
     }
  od
}

active proctype Renewer() {
  do
  :: d_step { renewalPhase == IDLE && leaseCounter <= RENEWAL_COUNT -> renewalPhase = SENT }
  :: d_step { renewalPhase == SENT && leaseState == ACTIVE -> leaseCounter++; renewalPhase = APPLIED }
  :: d_step {
       renewalPhase == APPLIED ->
       confirmedAge = (MUTATED(EXPIRY_FROM_REPLY) -> 0 : pendingAge); pendingAge = 0; renewalPhase = IDLE
     }
  od
}

active proctype Revoker() {
  d_step { leaseState = REVOKED; leaseCounter++ }
}

active proctype Recoverer() {
  do
  :: d_step {
       seenCounter < leaseCounter ->
       if
       :: leaseState == ACTIVE || (leaseCounter > seenCounter + 1 && !MUTATED(IGNORE_UNSEEN_RENEWAL)) ->
          renewalSeenAge = 0
       :: else
       fi;
       seenCounter = leaseCounter; seenState = leaseState
     }
  :: d_step { seenState == REVOKED && renewalSeenAge >= WAIT_TICKS -> leaseState = CLOSED }
  od
}

/* An owner whose lease has not expired may release output. */
active proctype OutputGate() {
  do
  :: d_step {
       confirmedAge < LEASE_TICKS ->
       assert(leaseState != CLOSED);
#ifdef WITNESS
       assert(!(leaseState == REVOKED && confirmedAge > REVOCATION_TICKS && leaseCounter > RENEWAL_COUNT))
#endif
     }
  od
}
