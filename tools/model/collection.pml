/*
 * An owner whose heads each supersede a snapshot, and a collector. The bucket rolls the head back
 * before a claim, and may roll that claim back too (R18).
 * Run it with bin/model-check.
 *
 * Head N reaches only snapshot N, and no head adds a write. The rollback and the claim may come at any
 * time, because the owner may be paused. A revision stands for its ETag.
 */
#define MAX_REVISION 3

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define DELETE_BEFORE_WITNESS 1 /* deletes a superseded snapshot as soon as the head is stored */
#define IGNORES_REVISION 2      /* starts a claim of a head below the witness's revision */
#define IGNORES_SUCCESSOR 3     /* deletes although the witness has a later epoch */
#define TRUSTS_EARLIER_EPOCH 4  /* collects behind the witness unless the head has a later epoch */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

byte headRevision, writtenRevision, minRevision, deletableCount, deletedCount;
bool isClaimed, isClaimWitnessed, isClaimRolledBack;

#define SHOWS_CLAIM (isClaimed && !isClaimRolledBack)

active proctype Owner() {
  do
  :: d_step { !isClaimed && writtenRevision < MAX_REVISION -> writtenRevision++; headRevision = writtenRevision }
  :: d_step {
       !isClaimWitnessed || MUTATED(IGNORES_SUCCESSOR) ->
       minRevision = writtenRevision; deletableCount = writtenRevision
     }
  :: d_step {
       deletedCount < (MUTATED(DELETE_BEFORE_WITNESS) -> writtenRevision : deletableCount) -> deletedCount++
     }
  od
}

/* It starts again if the witness is ahead of the head that it has read. */
active proctype Collector() {
  byte revision;
  bool hasClaim;
  do
  :: d_step {
       headRevision >= minRevision && (SHOWS_CLAIM || !isClaimWitnessed) ->
       revision = headRevision; hasClaim = SHOWS_CLAIM
     };
     if
     :: d_step {
          revision >= minRevision && (hasClaim || !isClaimWitnessed) ->
          minRevision = revision; isClaimWitnessed = hasClaim
        }
     :: MUTATED(TRUSTS_EARLIER_EPOCH) && isClaimWitnessed && !SHOWS_CLAIM
     :: revision < minRevision || (!hasClaim && isClaimWitnessed) -> revision = 0
     fi;
     d_step { deletedCount = (revision > deletedCount -> revision : deletedCount) }
  od
}

active proctype Fault() {
  if
  :: d_step { !isClaimed && headRevision > 0 -> headRevision-- }
  :: d_step { !isClaimed && headRevision > 1 -> headRevision = 0 }
  fi;
  d_step { isClaimWitnessed -> isClaimRolledBack = true }
}

active proctype Claimant() {
  isClaimed = true;
  d_step { headRevision >= minRevision || MUTATED(IGNORES_REVISION) -> isClaimWitnessed = true }
#ifdef WITNESS
  assert(headRevision == writtenRevision || deletedCount == 0);
#endif
  assert(headRevision >= deletedCount) /* P5 */
}
