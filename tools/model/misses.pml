/*
 * A node that reads sorted runs on demand, while another owner's flushes replace and delete them.
 * The reader is an heir whose predecessor checkpoints late (R22), or an owner that has been replaced.
 * No object has sorted runs yet. Run it with bin/model-check.
 *
 * A reader that misses a blob reads the head after that. It reports damage only if this head names the
 * blob. It stops if the head's runs are ahead of its own position. Otherwise it takes these runs, and
 * builds its memtable again from the records after them.
 *
 * Each write appends one byte to a value, so the value's length is the position. Run N holds the first
 * N writes, and the head names one run. The bucket may lose one run.
 */
#define WRITE_COUNT 4

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define REPORTS_AT_ONCE 1   /* takes a missing blob for damage */
#define USES_EARLIER_READ 2 /* judges by a head that it has read before the miss */
#define SKIPS_MISSING_RUN 3 /* takes a missing blob for an empty one */
#define KEEPS_MEMTABLE 4    /* puts the old memtable on the new runs */
#define TAKES_LATER_RUNS 5  /* takes runs that hold writes after its position */
#define REREADS_ONCE 6      /* takes the second miss for damage */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

byte headRun = 1;
bool isDeleted[WRITE_COUNT + 1], isLost[WRITE_COUNT + 1];

active proctype Flusher() {
  byte index;
  do
  :: d_step { headRun < WRITE_COUNT -> headRun++ }
  :: d_step { index < headRun -> isDeleted[index] = true; index++ }
  od
}

active proctype Fault() {
  isLost[headRun] = true
}

active proctype Reader() {
  byte readRun, position, memtableLength, rereadRun, rebuildCount;
  atomic {
    readRun = headRun;
    select (position : readRun .. WRITE_COUNT);
    memtableLength = position - readRun
  };
  do
  :: MUTATED(USES_EARLIER_READ) -> rereadRun = headRun
  :: atomic { !isDeleted[readRun] && !isLost[readRun] ->
#ifdef WITNESS
       assert(rebuildCount < 2);
#endif
       assert(readRun + memtableLength == position)
     }
  :: isDeleted[readRun] || isLost[readRun] ->
     if
     :: MUTATED(SKIPS_MISSING_RUN) -> assert(memtableLength == position)
     :: MUTATED(REPORTS_AT_ONCE) || (MUTATED(REREADS_ONCE) && rebuildCount > 0) -> rereadRun = readRun
     :: MUTATED(USES_EARLIER_READ) && rereadRun > 0
     :: rereadRun = headRun
     fi;
     if
     :: rereadRun == readRun -> assert(isLost[readRun]); break
     :: rereadRun > position && !MUTATED(TAKES_LATER_RUNS) -> break
     :: else ->
        d_step {
          readRun = rereadRun; rereadRun = 0; rebuildCount++;
          memtableLength =
            (MUTATED(KEEPS_MEMTABLE) -> memtableLength : (position > readRun -> position - readRun : 0))
        }
     fi
  od
}
