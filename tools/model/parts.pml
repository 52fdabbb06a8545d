/*
 * Recoveries that upload a backlog in parts before their quorum (R8, R9), beside an owner that
 * still commits and uploads. Run it with bin/model-check.
 *
 * A page and a recoverer's segment hold one entry. Member 1 may lose an entry of its journal,
 * which it notices only when it reads that offset. No process is obliged to take a step.
 * Ensemble changes, the floor and verdicts other than COMPLETE are in log.pml.
 *
 * Member 0 is the owner. A set of members or of offsets is a bit mask.
 */
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef RECOVERER_COUNT
#define RECOVERER_COUNT 2
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define VOTE_ON_FIRST_PAGE 1     /* R8: the vote counts although further pages follow */
#define VOTE_DESPITE_GAP 2       /* R8: the vote precedes the read that finds an entry missing */
#define PAGE_WITHOUT_SEAL 3      /* R8 */
#define FINAL_BEFORE_QUORUM 4    /* R9: the first part is a final segment */
#define PART_SKIPS_GAP 5         /* R9: uploads a page that does not continue the segments */
#define DISCARD_UNSTORED_PART 6  /* R9: discards all entries once any segment fills the slot */
#define OWNER_ADOPTS_PART 7      /* R3: the owner takes a part in its slot for its own segment */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define MEMBER_COUNT 3
#define SLOT_COUNT (WRITE_COUNT + 1)
#define BIT(index) (1 << (index))
#define OFFSETS_BELOW(offset) (BIT(offset) - 1)
#define HAS_TWO(set) ((set) & ((set) - 1))
#define HOLDS(member) (copyLength[member] > committedOffset -> BIT(member) : 0)

mtype = { EMPTY, RECORDS, RECOVERED, FINAL };

typedef Segment { mtype kind = EMPTY; byte endOffset }

/* The bucket. */
Segment segments[SLOT_COUNT];
byte storedOffsets;
bool isClosed;
byte closedOffset;

/* The disks. */
byte copyLength[MEMBER_COUNT], lostOffsets[MEMBER_COUNT];
byte sealedMembers;

/* The owner's memory. */
byte committedOffset;

/* Scratch variables, meaningful only inside one d_step. */
hidden byte gapOffset, pageOffset;

active [MEMBER_COUNT] proctype Member() {
  do
  :: d_step { !(sealedMembers & BIT(_pid)) && copyLength[_pid] < WRITE_COUNT -> copyLength[_pid]++ }
  :: d_step {
       _pid == 1 && lostOffsets[_pid] == 0 && copyLength[_pid] > 0 ->
       lostOffsets[_pid] = BIT(copyLength[_pid] - 1)
     }
  od
}

active proctype Owner() {
  byte slot;
  do
  :: d_step { HAS_TWO(HOLDS(0) | HOLDS(1) | HOLDS(2)) -> committedOffset++ }
  :: d_step {
       slot < WRITE_COUNT && segments[slot].kind == EMPTY ->
       segments[slot].kind = RECORDS; segments[slot].endOffset = slot + 1;
       storedOffsets = storedOffsets | BIT(slot); slot++;
       committedOffset = (committedOffset > slot -> committedOffset : slot)
     }
  :: d_step {
       MUTATED(OWNER_ADOPTS_PART) && segments[slot].kind == RECOVERED -> committedOffset = WRITE_COUNT
     }
  od
}

/* Seals a copy, and reads its first entry at or after the first offset that the recoverer lacks. */
inline readPage(member) {
  d_step {
    !(voters & BIT(member)) && !HAS_TWO(voters) ->
    sealedMembers = sealedMembers | (MUTATED(PAGE_WITHOUT_SEAL) -> 0 : BIT(member));
    gapOffset = uploadedOffset;
    do
    :: heldOffsets & BIT(gapOffset) -> gapOffset++
    :: else -> break
    od;
    pageOffset = gapOffset + (lostOffsets[member] == BIT(gapOffset));
    heldOffsets = heldOffsets | (pageOffset < copyLength[member] -> BIT(pageOffset) : 0);
    if
    :: (pageOffset + 1 >= copyLength[member] || MUTATED(VOTE_ON_FIRST_PAGE)) &&
         (pageOffset == gapOffset || MUTATED(VOTE_DESPITE_GAP)) -> voters = voters | BIT(member)
    :: else
    fi
  }
}

inline createSegment(newKind, offset, entryCount) {
  segments[slot].kind = newKind; segments[slot].endOffset = offset + entryCount;
  storedOffsets = storedOffsets | (entryCount > 0 -> BIT(offset) : 0)
}

active [RECOVERER_COUNT] proctype Recoverer() {
  byte voters, heldOffsets, uploadedOffset, slot;
  do
  :: readPage(0)
  :: readPage(1)
  :: readPage(2)
  :: d_step {
       segments[slot].kind == EMPTY && (heldOffsets & BIT(uploadedOffset)) ->
       createSegment((MUTATED(FINAL_BEFORE_QUORUM) -> FINAL : RECOVERED), uploadedOffset, 1)
     }
  :: d_step {
       MUTATED(PART_SKIPS_GAP) && segments[slot].kind == EMPTY && (heldOffsets & BIT(uploadedOffset + 1)) ->
       createSegment(RECOVERED, uploadedOffset + 1, 1)
     }
  :: d_step {
       segments[slot].kind == EMPTY && HAS_TWO(voters) && !(heldOffsets & BIT(uploadedOffset)) ->
       createSegment(FINAL, uploadedOffset, 0)
     }
  :: d_step {
       segments[slot].kind == RECORDS || segments[slot].kind == RECOVERED ->
       uploadedOffset = segments[slot].endOffset; slot++;
       heldOffsets = (MUTATED(DISCARD_UNSTORED_PART) -> 0 : heldOffsets & ~OFFSETS_BELOW(uploadedOffset))
     }
  :: atomic {
       segments[slot].kind == FINAL ->
       isClosed = true; closedOffset = segments[slot].endOffset;
       voters = 0; heldOffsets = 0; uploadedOffset = 0; slot = 0;
       break
     }
  od
}

/* P1: the segments hold every offset below the end, and nothing beyond it is ever acknowledged. */
active proctype Checker() {
  d_step {
    isClosed ->
    assert(committedOffset <= closedOffset);
    assert(storedOffsets == OFFSETS_BELOW(closedOffset));
#ifdef WITNESS
    assert(!(committedOffset == WRITE_COUNT && segments[0].kind == RECOVERED && lostOffsets[1] != 0))
#endif
  }
}
