/*
 * A backup beside a transfer by record, with a purge on either side of it (R20, and T1 and T12 of
 * journal/decisions/transfer-by-record.md). Run it with bin/model-check.
 *
 * One object, whose positions are sequences. Both logs stay open, and their floors rise. A read of a log has all that
 * was committed when it started, and the backup keeps it for other objects. holds.pml has the messages between objects.
 */
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define RECORD_DURING_ERASURE 1    /* T1: the source lists the holds, and stores a held head, after its record */
#define FLOOR_BEFORE_HEAD 2        /* T8: the source's floor passes the record before the transfer head */
#define CUT_IGNORES_RECORD 3       /* T12: a cut follows a record only in a closed log */
#define HEAD_BEFORE_SOURCE_LOG 4   /* T12: it does not read the head again after the source's log */
#define HEAD_BEFORE_TARGET_LOG 5   /* T12: it does not read the head again after the target's log */
#define HELD_HEAD_WITHOUT_TAIL 6   /* the target holds the transfer head, without its own writes */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define SOURCE 0
#define TARGET 1
#define NONE 255

/* A log has the records after floor, through end. */
typedef Log { byte floor; byte end; bool hasRecord; bool isRead }

Log logs[2], copies[2];
byte headOwner, headStart, headEnd, confirmed, heldStart, heldEnd = NONE;
bool hasHold, isTransferred, isSourceErasing;

#define RUNS(node) (isTransferred == (node == TARGET))

active [2] proctype Owner() {
  do
  :: d_step { RUNS(_pid) && confirmed < WRITE_COUNT -> confirmed++; logs[_pid].end = confirmed }
  :: d_step { RUNS(_pid) && headOwner == _pid -> headEnd = confirmed }
  :: d_step { headEnd > logs[_pid].floor && logs[_pid].floor < logs[_pid].end -> logs[_pid].floor++ }
  od
}

active proctype Transfer() {
  d_step {
    !isSourceErasing || MUTATED(RECORD_DURING_ERASURE) ->
    isTransferred = true; logs[SOURCE].hasRecord = true; logs[TARGET].floor = confirmed; logs[TARGET].end = confirmed
  }
  do
  :: d_step { headOwner == SOURCE -> headOwner = TARGET; headEnd = logs[SOURCE].end }
  :: d_step { headOwner == TARGET || MUTATED(FLOOR_BEFORE_HEAD) -> logs[SOURCE].hasRecord = false }
  od
}

/* A purge follows the claim. It checkpoints under a hold, and stores that head unless a successor has replaced it. */
inline purgeHistory(node) {
  d_step { RUNS(node) && headOwner == node && logs[node].end > headStart -> requested = confirmed; isSourceErasing = node == SOURCE }
  d_step { sawHold = hasHold }
  d_step {
    headOwner == node ->
    headEnd = (sawHold && MUTATED(HELD_HEAD_WITHOUT_TAIL) && node == TARGET -> headEnd : logs[node].end); position = headEnd
  }
  d_step {
    if
    :: sawHold && heldEnd == NONE -> heldStart = headStart; heldEnd = position
    :: else
    fi
  }
  d_step { headOwner == node -> headEnd = logs[node].end; headStart = requested; isSourceErasing = false; requested = 0; position = 0 }
}

active proctype SourcePurge() {
  byte requested, position;
  bool sawHold;
  purgeHistory(SOURCE)
}

active proctype TargetPurge() {
  byte requested, position;
  bool sawHold;
  purgeHistory(TARGET)
}

inline readLog(node) {
  copies[node].floor = logs[node].floor; copies[node].end = logs[node].end; copies[node].hasRecord = logs[node].hasRecord;
  copies[node].isRead = true
}

inline addTail(node) {
  if
  :: copies[node].end > end && copies[node].end > copies[node].floor -> assert(copies[node].floor <= end); end = copies[node].end
  :: else
  fi
}

#define FOLLOWS_RECORD (owner == SOURCE && copies[SOURCE].hasRecord && !MUTATED(CUT_IGNORES_RECORD))

active proctype Backup() {
  byte required, owner, start, end;
  d_step { hasHold = true; required = confirmed }
  /* Another object may have needed a log. */
  do
  :: d_step { !copies[SOURCE].isRead -> readLog(SOURCE); skip }
  :: d_step { !copies[TARGET].isRead -> readLog(TARGET); skip }
  :: break
  od;
readHead:
  atomic { owner = headOwner; start = headStart; end = headEnd }
  if
  :: !copies[owner].isRead ->
     d_step { readLog(owner); skip }
     if
     :: !MUTATED(HEAD_BEFORE_SOURCE_LOG) || owner == TARGET -> goto readHead
     :: else
     fi
  :: else
  fi;
  if
  :: FOLLOWS_RECORD && !copies[TARGET].isRead ->
     d_step { readLog(TARGET); skip }
     if
     :: !MUTATED(HEAD_BEFORE_TARGET_LOG) -> goto readHead
     :: else
     fi
  :: else
  fi;
  atomic {
    addTail(owner);
    if
    :: FOLLOWS_RECORD -> addTail(TARGET)
    :: else
    fi;
    if
    :: start > 0 && heldEnd != NONE -> start = heldStart; end = heldEnd
    :: else
    fi;
    assert(start <= required && required <= end)
#ifdef WITNESS
    ; assert(!FOLLOWS_RECORD || copies[SOURCE].end == 0 || required <= copies[SOURCE].end)
#endif
  }
}
