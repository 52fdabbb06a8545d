/*
 * A backup beside erasures (R20). Run it with bin/model-check.
 *
 * Object 0 sends one message to object 1. Its records are the send and the removal, and the
 * target's is the application. A position is a count of records. An erasure moves the start of a
 * history; a deletion is one that no record follows. The backup may read each object many times.
 */

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define IGNORE_HOLD 1
#define CHECKPOINT_BEFORE_LISTING 2
#define LIST_BEFORE_REQUEST 3
#define STORE_AFTER_ERASURE 4
#define STORE_STALE_HEAD 5
#define NO_LATE_CAP 6
#define NO_FINAL_CHECK 7
#define SWEEP_BEFORE_EXPIRY 8
#define NO_LOWERING 9
#define MARK_REQUEST_BEFORE_HOLD 10
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif
#define NONE 255

byte last[2], head[2], start[2], heldStart[2], heldLast[2] = NONE;
bool hasHold;

/* The position before a request that its owner may mark as late. */
byte beforeRequest[2] = NONE;

inline storeHeld(object, position) {
  d_step {
    if
    :: heldLast[object] == NONE -> heldStart[object] = start[object]; heldLast[object] = position
    :: else
    fi
  }
}

/* The send and the application may each request an erasure. */
inline appendRequest(object) {
  d_step {
    beforeRequest[object] = (hasHold || MUTATED(MARK_REQUEST_BEFORE_HOLD) -> last[object] : NONE);
    last[object]++
  }
}

active proctype Message() { appendRequest(0); appendRequest(1); last[0] = 2 }

active [2] proctype Eraser() {
  byte object = _pid - 1, requested;
  bool sawHold;
  do
  :: d_step { sawHold = hasHold && MUTATED(LIST_BEFORE_REQUEST) }
     d_step { last[object] > start[object] -> requested = last[object]; head[object] = requested }
     d_step {
       sawHold = (MUTATED(LIST_BEFORE_REQUEST) -> sawHold : hasHold && !MUTATED(IGNORE_HOLD))
     }
     if
     :: sawHold && !MUTATED(STORE_AFTER_ERASURE) ->
        head[object] = (MUTATED(CHECKPOINT_BEFORE_LISTING) -> head[object] : last[object]);
        storeHeld(object, head[object])
     :: else
     fi;
     start[object] = requested;
     if
     :: sawHold && MUTATED(STORE_AFTER_ERASURE) -> storeHeld(object, last[object])
     :: else
     fi;
     d_step { requested = 0; sawHold = false }
  od
}

/* It owned object 0 at position 0, and a successor claimed the head before the first record. */
active proctype FormerOwner() {
  hasHold;
  last[0] == 0 || MUTATED(STORE_STALE_HEAD);
  d_step { heldLast[0] == NONE -> heldStart[0] = 0; heldLast[0] = 0 }
}

/* Any hold may look abandoned. */
active proctype Sweeper() {
  d_step { hasHold -> hasHold = MUTATED(SWEEP_BEFORE_EXPIRY) }
  d_step { heldLast[0] = NONE; heldLast[1] = NONE; heldStart[0] = 0; heldStart[1] = 0 }
}

/* The head is read first. Only one that shows an erasure makes the backup look for a held head. */
inline readObject(object) {
  d_step { first = start[object]; end = last[object] }
  d_step {
    if
    :: first > 0 && heldLast[object] != NONE -> first = heldStart[object]; end = heldLast[object]
    :: else
    fi
  }
}

/* The mark may be missing. */
inline selectPosition(object) {
  atomic {
    if
    :: first <= beforeRequest[object] && beforeRequest[object] < end ->
       cut[object] = beforeRequest[object]
    :: cut[object] = end
    fi;
    first = 0; end = 0
  }
}

active proctype Backup() {
  byte confirmed[2], cut[2], copied[2] = NONE, first, end, index;
  bool isReadable = true, isCapped;
  d_step { hasHold = true; confirmed[0] = last[0]; confirmed[1] = last[1] }
  readObject(0);
  selectPosition(0);
  readObject(1);
  selectPosition(1);
  do
  :: d_step { cut[1] == 1 && cut[0] == 0 && !MUTATED(NO_LOWERING) -> cut[1] = 0 }
  :: d_step { cut[0] == 2 && cut[1] == 0 && !MUTATED(NO_LOWERING) -> cut[0] = 1 }
  :: else ->
     if
     :: copied[0] == cut[0] && copied[1] == cut[1] -> break
     :: else -> index = (copied[0] == cut[0])
     fi;
     readObject(index);
     d_step {
       if
       :: end < cut[index] && !MUTATED(NO_LATE_CAP) -> cut[index] = end; isCapped = true
       :: else ->
          copied[index] = cut[index];
          isReadable = isReadable && first <= cut[index] && cut[index] <= end
       fi;
       first = 0; end = 0
     }
  od;
  hasHold || MUTATED(NO_FINAL_CHECK);
  assert(isReadable);
  assert(cut[0] >= confirmed[0] && cut[1] >= confirmed[1]);
  assert(cut[1] <= cut[0] && cut[0] <= cut[1] + 1);
#ifdef WITNESS
  assert(!isCapped || start[0] < 2 || start[1] < 1)
#endif
}
