/*
 * One new object whose head and witness the bucket loses together, and a creator beside a member that may be silent (R18).
 * Run it with bin/model-check.
 *
 * A member that does not answer is a step that is not taken. The loss precedes the creator's read of the head, its
 * member list is current, and a revoked incarnation confirms nothing. journal/decisions/silent-members-and-creation.md has
 * the cases that those assumptions exclude.
 */

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define CLAIM_BEFORE_PERMIT 1     /* claims while the write of its permit is in progress */
#define CLAIM_BEFORE_JOIN 2       /* claims before its member key is stored */
#define SKIPS_SILENT_MEMBER 3     /* a creator skips a member whose permit is granted */
#define PERMIT_TAKEN_BACK 4       /* a withdrawal changes the permit, and does not end the incarnation */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

mtype = { ABSENT, WITHHELD, GRANTED, NOBODY, MEMBER, CREATOR };
mtype permit = ABSENT, head = NOBODY;
bool isListed, isGranting, isRevoked, memberOwns, isSearching, isLost;

active proctype Member() {
  do
  :: d_step { permit == ABSENT -> permit = WITHHELD }
  :: d_step { permit == ABSENT -> permit = GRANTED }
  :: d_step { permit != ABSENT && !isListed -> isListed = true }
  :: d_step { permit == WITHHELD && isListed && !isGranting -> isGranting = true }
  :: d_step { isGranting -> permit = GRANTED; isGranting = false }
  :: d_step { permit == GRANTED && MUTATED(PERMIT_TAKEN_BACK) -> permit = WITHHELD }
  :: d_step {
       head == NOBODY && !isRevoked && (isListed || MUTATED(CLAIM_BEFORE_JOIN)) &&
         (permit == GRANTED || (isGranting && MUTATED(CLAIM_BEFORE_PERMIT))) ->
       head = MEMBER; memberOwns = true
     }
  :: d_step { isListed && !isRevoked -> isRevoked = true; memberOwns = false }
  od
}

active proctype Creator() {
  d_step { head == NOBODY -> isSearching = true }
  if
  :: !isListed
  :: isListed ->
     if
     :: !memberOwns /* It has answered, or is revoked. */
     :: permit == WITHHELD || MUTATED(SKIPS_SILENT_MEMBER)
     fi
  fi;
  d_step {
    head == NOBODY -> head = CREATOR;
    assert(!memberOwns); /* P3 */
#ifdef WITNESS
    assert(!isLost)
#endif
  }
}

active proctype Loss() {
  d_step { head == MEMBER && !isSearching -> head = NOBODY; isLost = true }
}
