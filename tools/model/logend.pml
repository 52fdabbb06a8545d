/*
 * An operator ends a closed log at a damaged segment (R10), beside its drain and a disk with a copy
 * (R11). Run it with bin/model-check.
 *
 * The log has entries 0 to 2, each in its own segment. That of entry 1 is damaged, and may be put
 * back. Each set of entries is a bit mask.
 */

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define LEASE_BEFORE_SALVAGE 1
#define LEASE_BEFORE_LOSS_RECORD 2
#define LEASE_WITHOUT_CAS 3
#define DISK_SALVAGES_ONCE 4
#define DRAIN_IGNORES_LOST_CAS 5
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define BELOW(offset) ((1 << (offset)) - 1)
#define ALL BELOW(3)

byte endOffset = 3, segments = 5, heads, salvaged;
bool isDrained, areSegmentsDeleted, hasLossRecord, hasCopy = true;

active proctype PutBack() { atomic { !areSegmentsDeleted -> segments = ALL } }

inline lowerEnd(isDue) {
  atomic {
    if
    :: isDue && (!isDrained || MUTATED(LEASE_WITHOUT_CAS)) -> endOffset = 1; isDrained = false
    :: else
    fi
  }
}

active proctype Operator() {
  segments != ALL;
  lowerEnd(MUTATED(LEASE_BEFORE_SALVAGE));
  salvaged = salvaged | (segments & ~BELOW(1));
  lowerEnd(MUTATED(LEASE_BEFORE_LOSS_RECORD));
  hasLossRecord = true;
  lowerEnd(true)
}

active proctype Drain() {
  byte knownEnd = endOffset;
  do
  :: atomic { (segments & BELOW(endOffset)) == BELOW(endOffset) -> heads = heads | BELOW(endOffset) };
     atomic {
       if
       :: knownEnd == endOffset -> isDrained = true; break
       :: knownEnd != endOffset && MUTATED(DRAIN_IGNORES_LOST_CAS) -> break
       :: else -> knownEnd = endOffset
       fi
     }
  od;
  atomic { segments = 0; areSegmentsDeleted = true }
}

active proctype Disk() {
  byte salvagedOffset = 4;
  do
  :: atomic {
       endOffset < salvagedOffset && (salvagedOffset == 4 || !MUTATED(DISK_SALVAGES_ONCE)) ->
       salvagedOffset = endOffset
     };
     salvaged = salvaged | (ALL & ~BELOW(salvagedOffset))
  :: isDrained && (salvagedOffset == endOffset || (salvagedOffset < 4 && MUTATED(DISK_SALVAGES_ONCE))) -> break
  od;
  hasCopy = false
}

active proctype Monitor() {
  atomic {
    areSegmentsDeleted ->
    assert(isDrained);
    assert(((heads | salvaged) & 5) == 5);
    assert(heads == ALL || hasLossRecord || MUTATED(LEASE_BEFORE_SALVAGE));
    assert(hasCopy || (heads | salvaged) == ALL);
#ifdef WITNESS
    assert(hasCopy || heads == ALL)
#endif
  }
}
