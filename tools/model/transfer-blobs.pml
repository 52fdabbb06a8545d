/*
 * A transfer by record of an object whose state stays in sorted runs, which its owner reads on demand (T1, T5 and T13
 * of journal/decisions/transfer-by-record.md). Run it with bin/model-check.
 *
 * Blobs are bits, and each is uploaded for one revision. A collection takes any head that the bucket has held, and
 * deletes the blobs of earlier revisions that this head neither reaches nor reserves. Nothing fails here, but each
 * upload, CAS and deletion may be late. The source's tail is one transaction of two staged records.
 */

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define SOURCE_DELETES_AFTER_RECORD 1   /* T1: a checkpoint is unresolved at the record, and the source deletes what it drops */
#define COLLECT_AFTER_LATE_CHECKPOINT 2 /* T1: the source deletes nothing then, but a collection does */
#define MOVE_BETWEEN_STAGED_RECORDS 3   /* T1: the record follows a staged record that is not published yet */
#define TARGET_KEEPS_OFFERED_RUNS 4     /* T3: the target reads the runs of its offer, and not those of the notice */
#define TARGET_KEEPS_OWN_HEAD 5         /* T5: it continues its own version of a transfer head that another node has stored */
#define FLUSH_BEFORE_CLAIM 6            /* T13: it uploads a run before a head names its epoch */
#define MERGE_BEFORE_CLAIM 7            /* T13: it merges under the reservation in the source's head */
#define DELETE_BEFORE_CLAIM 8           /* T13: it collects for its own version of the transfer head */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define FIRST_RUN 0
#define SOURCE_RUN 1
#define TARGET_RUN 2
#define RESERVED_RUN 3
/* The source's tail, as each writer of the transfer head uploads it. */
#define OTHER_CHUNK 4
#define TARGET_CHUNK 5
#define BLOB_COUNT 6
#define BIT(blob) (1 << blob)
#define RUNS (BIT(OTHER_CHUNK) - 1)
#define STAGED_COUNT 2

#define COPY(target, source) target.revision = source.revision; target.blobs = source.blobs; target.reserved = source.reserved
#define ALLOWS_LATE_CHECKPOINT (MUTATED(SOURCE_DELETES_AFTER_RECORD) || MUTATED(COLLECT_AFTER_LATE_CHECKPOINT))

typedef Head { byte revision; byte blobs; byte reserved }

Head head, sourceHead, notice, targetHead;
byte storedBlobs, baseRevisions[BLOB_COUNT], offeredBlobs, targetRuns, stagedCount, noticeStagedCount, index;
bool hasOffer, hasRecord, isCheckpointing, namesTarget, isTargetRunning, isClaimed;

inline uploadBlob(blob, baseRevision) {
  storedBlobs = storedBlobs | BIT(blob); baseRevisions[blob] = baseRevision
}

inline collectBlobs(held) {
  for (index : 0 .. BLOB_COUNT - 1) {
    storedBlobs = (((held.blobs | held.reserved) & BIT(index)) == 0 && baseRevisions[index] < held.revision -> storedBlobs & ~BIT(index) : storedBlobs)
  }
  index = 0
}

/* It replaces its first run. */
proctype SourceCheckpoint() {
  d_step { !hasRecord -> isCheckpointing = true; uploadBlob(SOURCE_RUN, sourceHead.revision) }
  d_step { head.revision == sourceHead.revision -> head.revision++; head.blobs = BIT(SOURCE_RUN) }
  d_step { COPY(sourceHead, head); isCheckpointing = false }
  d_step { !hasRecord || !MUTATED(COLLECT_AFTER_LATE_CHECKPOINT) -> storedBlobs = storedBlobs & ~BIT(FIRST_RUN) }
}

proctype SourceTransaction() {
  d_step { !hasRecord -> stagedCount++ }
  /* The transaction is confirmed. */
  d_step { stagedCount++ }
}

proctype Source() {
  d_step { hasOffer = true; offeredBlobs = sourceHead.blobs }
  d_step {
    (!isCheckpointing || ALLOWS_LATE_CHECKPOINT) && (stagedCount % STAGED_COUNT == 0 || MUTATED(MOVE_BETWEEN_STAGED_RECORDS)) ->
    hasRecord = true; COPY(notice, sourceHead); noticeStagedCount = stagedCount
  }
}

/* The source, or a node that finds the record. A new epoch drops the reservation. */
proctype OtherWriter() {
  byte revision;
  d_step { hasRecord && !namesTarget -> revision = head.revision; uploadBlob(OTHER_CHUNK, revision) }
  d_step { head.revision == revision -> head.revision++; head.blobs = head.blobs | BIT(OTHER_CHUNK); head.reserved = 0; namesTarget = true }
}

proctype TargetClaim() {
  d_step {
    hasRecord -> isTargetRunning = true; COPY(targetHead, notice);
    targetRuns = (MUTATED(TARGET_KEEPS_OFFERED_RUNS) -> offeredBlobs : notice.blobs)
  }
  d_step { uploadBlob(TARGET_CHUNK, notice.revision) }
  d_step {
    if
    :: head.revision == notice.revision -> head.revision++; head.blobs = head.blobs | BIT(TARGET_CHUNK); head.reserved = 0; namesTarget = true
    :: else
    fi
  }
  d_step {
    namesTarget -> COPY(targetHead, head); isClaimed = true;
    targetHead.blobs = (MUTATED(TARGET_KEEPS_OWN_HEAD) -> notice.blobs | BIT(TARGET_CHUNK) : head.blobs)
  }
}

inline storeTargetHead(newBlobs, newReserved) {
  targetHead.revision++; targetHead.blobs = newBlobs; targetHead.reserved = newReserved; COPY(head, targetHead);
  targetRuns = targetHead.blobs & RUNS
}

/* A flush, or a merge, which outlasts a checkpoint and so has a reservation. */
proctype TargetState() {
  if
  :: d_step { isClaimed || (isTargetRunning && MUTATED(FLUSH_BEFORE_CLAIM)) -> uploadBlob(TARGET_RUN, targetHead.revision) }
     d_step { isClaimed -> storeTargetHead(targetHead.blobs | BIT(TARGET_RUN), 0); skip }
  :: if
     :: d_step { isClaimed -> baseRevisions[RESERVED_RUN] = targetHead.revision; storeTargetHead(targetHead.blobs, BIT(RESERVED_RUN)) }
     :: isTargetRunning && MUTATED(MERGE_BEFORE_CLAIM)
     fi;
     d_step { storedBlobs = storedBlobs | BIT(RESERVED_RUN) }
     d_step { isClaimed -> storeTargetHead(targetHead.blobs, targetHead.reserved); skip }
     d_step { storeTargetHead((targetHead.blobs & ~RUNS) | BIT(RESERVED_RUN), 0); skip }
  :: d_step {
       isTargetRunning && !isClaimed && MUTATED(DELETE_BEFORE_CLAIM) ->
       targetHead.revision++; targetHead.blobs = targetHead.blobs | BIT(TARGET_CHUNK); collectBlobs(targetHead)
     }
  fi
}

/* The collect command, and the target's own deletions. */
proctype Collector() {
  Head seen;
  do
  :: d_step { !MUTATED(SOURCE_DELETES_AFTER_RECORD) -> COPY(seen, head) }
  :: d_step { collectBlobs(seen); skip }
  od
}

init {
  d_step {
    head.revision = 1; head.blobs = BIT(FIRST_RUN); head.reserved = BIT(RESERVED_RUN); storedBlobs = BIT(FIRST_RUN); COPY(sourceHead, head)
  }
  atomic { run SourceCheckpoint(); run SourceTransaction(); run Source(); run OtherWriter(); run TargetClaim(); run TargetState(); run Collector() }
  do
  :: d_step {
       assert((head.blobs & ~storedBlobs) == 0); /* P5 */
       assert((targetRuns & ~storedBlobs) == 0);
       assert(!isTargetRunning || stagedCount < STAGED_COUNT || noticeStagedCount == STAGED_COUNT) /* P1 */
#ifdef WITNESS
       ; assert(head.blobs != (BIT(RESERVED_RUN) | BIT(OTHER_CHUNK)) || storedBlobs != head.blobs || offeredBlobs == notice.blobs)
#endif
     }
  od
}
