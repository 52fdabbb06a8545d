/*
 * The salvaged writes of one object, with writers, erasers and a reader (R11). Run it with
 * bin/model-check.
 *
 * Blob f holds the writes from f through WRITE_COUNT. The limit erases the writes through it. A
 * writer stands for a returning disk, a drain or a migration. Each keeps its source until it ends,
 * and so repeats its steps after a crash.
 */

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define WRITER_READS_LIMIT_FIRST 1
#define ERASER_LISTS_FIRST 2
#define DELETE_BEFORE_STORE 3
#define ERASER_LISTS_ONCE 4
#define READER_LISTS_ONCE 5
#define REPEAT_CHECKS_ONLY_STORED 6
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define WRITE_COUNT 3
#define BIT(first) (1 << (first))
#define THROUGH(last) (BIT((last) + 1) - 1)
#define FIRST_OF(set) ((set) & BIT(1) -> 1 : ((set) & BIT(2) -> 2 : 3))

byte blobs, limit, runningCount = 3;
bool isStored, wasSplit;

/* No write above the limit is missing once a writer has ended. */
#define CHECK_KEPT assert(!isStored || blobs & THROUGH(limit + 1))

inline eraseListed() {
  do
  :: knownLimit = limit;
     hasChanged = false;
     do
     :: atomic { listed != 0 -> first = FIRST_OF(listed); listed = listed & ~BIT(first) };
        if
        :: !(blobs & BIT(first)) -> hasChanged = true
        :: blobs & BIT(first) && first <= knownLimit ->
           atomic {
             blobs = (MUTATED(DELETE_BEFORE_STORE) -> blobs & ~BIT(first) : blobs);
             CHECK_KEPT;
             blobs = blobs | BIT(knownLimit + 1)
           };
           atomic { blobs = blobs & ~BIT(first); CHECK_KEPT; hasChanged = true; wasSplit = true }
        :: else
        fi
     :: else -> break
     od;
     if
     :: hasChanged && !MUTATED(ERASER_LISTS_ONCE) -> listed = blobs
     :: else -> break
     fi
  od
}

/* No erased write is stored once every process has ended. */
inline endProcess() {
  atomic {
    runningCount--;
    assert(runningCount > 0 || !(blobs & THROUGH(limit)));
#ifdef WITNESS
    assert(runningCount > 0 || !wasSplit)
#endif
  }
}

active proctype Writer() {
  byte listed, knownLimit, first;
  bool hasChanged, hasCrashed;
start:
  knownLimit = limit;
  blobs = blobs | BIT(knownLimit + 1);
  if
  :: !hasCrashed -> hasCrashed = true; goto start
  :: true
  fi;
  if
  :: !MUTATED(WRITER_READS_LIMIT_FIRST) && limit > (MUTATED(REPEAT_CHECKS_ONLY_STORED) -> knownLimit : 0) ->
     listed = blobs;
     eraseListed()
  :: else
  fi;
  atomic { isStored = true; CHECK_KEPT };
  endProcess()
}

/* They raise the limit to 1 and to 2. */
active [2] proctype Eraser() {
  byte listed, knownLimit, first;
  bool hasChanged;
  listed = (MUTATED(ERASER_LISTS_FIRST) -> blobs : 0);
  limit = (_pid > limit -> _pid : limit);
  listed = (MUTATED(ERASER_LISTS_FIRST) -> listed : blobs);
  eraseListed();
  endProcess()
}

active proctype Reader() {
  byte listed, found, first;
  bool isMissing;
  atomic { isStored -> listed = blobs };
  do
  :: atomic {
       listed != 0 ->
       first = FIRST_OF(listed);
       listed = listed & ~BIT(first);
       found = found | (blobs & BIT(first));
       isMissing = isMissing || !(blobs & BIT(first))
     }
  :: atomic { listed == 0 && isMissing && !MUTATED(READER_LISTS_ONCE) -> listed = blobs; isMissing = false }
  :: else -> break
  od;
  assert(found & THROUGH(limit + 1))
}
