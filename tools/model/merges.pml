/*
 * A merge of sorted runs that spans several revisions of the head, beside checkpoints, a purge, a new
 * epoch and a collector. No object has sorted runs yet.
 * Run it with bin/model-check.
 *
 * A blob's id has the revision that its writer had read, and only the CAS of that revision may be the
 * first to name the id. For a merge, that CAS reserves it. Collection keeps the reserved id, and a
 * later CAS may adopt it. A purge and a new epoch drop the reservation, which never returns.
 *
 * A run is one blob, and a merge's upload may start before its reservation and land at any time. The
 * collector uses any head that the bucket has held; collection.pml covers heads that are rolled back.
 */
#define MAX_REVISION 7
#define MERGE_COUNT 2

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define COLLECTS_RESERVED 1       /* the collector does not treat the reserved id as reachable */
#define RESERVES_LATE 2           /* reserves an id by the CAS of a later revision than its own */
#define ADOPTS_UNRESERVED 3       /* adopts a merge whose reservation the head has dropped */
#define ADOPTS_BEFORE_UPLOAD 4    /* adopts a merge before its upload is confirmed */
#define PURGE_KEEPS_RESERVATION 5 /* a merge of the runs before a purge can still be adopted */
#define CLAIM_KEEPS_RESERVATION 6 /* a dead owner's merge is never collected */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

/* Run 0 is the first, 1 to MERGE_COUNT are merged, and the last is the purge's. */
#define PURGED_RUN (MERGE_COUNT + 1)
#define RUN_COUNT (MERGE_COUNT + 2)
#define NONE 255

byte revision = 1, epoch, headRun, reservedRun = NONE, reservingEpoch;
byte baseRevision[RUN_COUNT];
bool isStored[RUN_COUNT], wasUploaded[RUN_COUNT], hasPurgedValue[RUN_COUNT];
bool isPurged, hasSpannedCheckpoint, hasCollected;

#define MAY_WRITE (revision < MAX_REVISION)

proctype Uploader(byte runIndex) {
  d_step { isStored[runIndex] = true; wasUploaded[runIndex] = true }
}

proctype Merger(byte runIndex) {
  atomic {
    baseRevision[runIndex] = revision;
    hasPurgedValue[runIndex] = hasPurgedValue[headRun];
    run Uploader(runIndex)
  };
  d_step {
    MAY_WRITE && reservedRun == NONE && (revision == baseRevision[runIndex] || MUTATED(RESERVES_LATE)) ->
    revision++; reservedRun = runIndex; reservingEpoch = epoch
  };
  d_step {
    MAY_WRITE && (wasUploaded[runIndex] || MUTATED(ADOPTS_BEFORE_UPLOAD)) &&
      (reservedRun == runIndex || MUTATED(ADOPTS_UNRESERVED)) ->
    hasSpannedCheckpoint = revision > baseRevision[runIndex] + 1;
    revision++; headRun = runIndex; reservedRun = NONE
  }
}

/* The writers other than the merge. Each step is one CAS. */
proctype Owner() {
  do
  :: d_step { MAY_WRITE -> revision++ }
  :: d_step { MAY_WRITE && reservedRun != NONE -> revision++; reservedRun = NONE }
  :: d_step {
       MAY_WRITE && epoch == 0 ->
       revision++; epoch++;
       reservedRun = (MUTATED(CLAIM_KEEPS_RESERVATION) -> reservedRun : NONE)
     }
  :: d_step {
       MAY_WRITE && !isPurged ->
       baseRevision[PURGED_RUN] = revision; isStored[PURGED_RUN] = true;
       revision++; headRun = PURGED_RUN; isPurged = true;
       reservedRun = (MUTATED(PURGE_KEEPS_RESERVATION) -> reservedRun : NONE)
     }
  od
}

proctype Collector() {
  byte readRevision, readRun, readReservedRun, index;
  do
  :: d_step { readRevision = revision; readRun = headRun; readReservedRun = reservedRun };
     d_step {
       for (index : 0 .. RUN_COUNT - 1) {
         if
         :: isStored[index] && baseRevision[index] < readRevision && index != readRun &&
              (index != readReservedRun || MUTATED(COLLECTS_RESERVED)) ->
            isStored[index] = false; hasCollected = true
         :: else
         fi
       };
       readRevision = 0; readRun = 0; readReservedRun = 0
     }
  od
}

proctype Checker() {
  atomic {
#ifdef WITNESS
    assert(!(hasSpannedCheckpoint && hasCollected && epoch == 1));
#endif
    assert(isStored[headRun]); /* P5 */
    assert(!(isPurged && hasPurgedValue[headRun]));
    assert(reservedRun == NONE || reservingEpoch == epoch)
  }
}

init {
  byte runIndex;
  atomic {
    isStored[0] = true; hasPurgedValue[0] = true;
    run Owner(); run Collector(); run Checker();
    for (runIndex : 1 .. MERGE_COUNT) { run Merger(runIndex) }
  }
}
