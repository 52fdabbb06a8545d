/*
 * One write, one ensemble change (R6) and one disk that is rolled back without a trace. If the
 * recovery misses the committed write, an intact disk must hold it with a commit mark (R1, R11).
 * Without the rollback, no commit mark may lie beyond the closed end. log.pml has the rest of the
 * log, and commits in every state in which this model does. Run it with bin/model-check.
 *
 * A set of members is a bit mask. Member 0 is the owner.
 */
#ifndef OLD_ENSEMBLE
#define OLD_ENSEMBLE 7
#endif
#ifndef NEW_ENSEMBLE
#define NEW_ENSEMBLE 11
#endif

/* Each value of MUTATION breaks one rule, and must make an assertion fail. */
#define COMMIT_WITHOUT_MARKS 1 /* R1 */
#define COMMIT_ON_ONE_MARK 2   /* R1 */
#define CAS_BEFORE_PROOF 3     /* R6: two disks of the new ensemble suffice for a committed write */
#define CAS_BEHIND_MARK 4      /* R6: the new ensemble need not reach the commit mark */
#define OFFER_BEFORE_SYNC 5    /* R1: the owner offers a mark for a write that its disk lacks */
#define MARK_BEFORE_SYNC 6     /* R1: a follower takes an offer for a write that its disk lacks */
#define OFFER_TO_RECRUIT 7     /* R1 */
#define OFFER_WHILE_JOINT 8    /* R6 */
#define CAS_BEHIND_OFFER 9     /* R6: the new ensemble need not reach the offer */
#define MUTATED(name) (MUTATION == name)
#ifndef MUTATION
#define MUTATION 0
#endif

#define BIT(index) (1 << (index))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define HAS_QUORUM(set) (COUNT(holders & (set)) >= 2)
#define IS_PROVEN(set) (COUNT(holders & (set)) == 3 || MUTATED(COMMIT_WITHOUT_MARKS) \
  || COUNT(holders & marked & (set)) >= 2 - MUTATED(COMMIT_ON_ONE_MARK))

/* The members that have synced the write, and its commit mark. */
byte holders, marked;
/* The followers that the owner has told of its own sync. */
byte offered;
byte ensemble = OLD_ENSEMBLE;
bool hasMark, isCommitted, needsOld = true, needsNew;

active [4] proctype Member() {
  do
  :: holders = holders | BIT(_pid)
  :: d_step { hasMark -> marked = marked | BIT(_pid) }
  :: d_step { (offered & BIT(_pid)) && ((holders & BIT(_pid)) || MUTATED(MARK_BEFORE_SYNC)) -> marked = marked | BIT(_pid) }
  od
}

active proctype Offerer() {
  do
  :: d_step {
       ((holders & 1) || MUTATED(OFFER_BEFORE_SYNC)) && (!needsOld || !needsNew || MUTATED(OFFER_WHILE_JOINT)) ->
       offered = offered | (MUTATED(OFFER_TO_RECRUIT) -> 14 : ensemble & 14)
     }
  od
}

active proctype Owner() {
  d_step { (!needsOld || HAS_QUORUM(OLD_ENSEMBLE)) && (!needsNew || HAS_QUORUM(NEW_ENSEMBLE)) -> hasMark = true }
  d_step { (!needsOld || IS_PROVEN(OLD_ENSEMBLE)) && (!needsNew || IS_PROVEN(NEW_ENSEMBLE)) -> isCommitted = true }
}

active proctype EnsembleChanger() {
  needsNew = true;
  (!hasMark || HAS_QUORUM(NEW_ENSEMBLE) || MUTATED(CAS_BEHIND_MARK)) &&
    (!offered || HAS_QUORUM(NEW_ENSEMBLE) || MUTATED(CAS_BEHIND_OFFER)) &&
    (!isCommitted || IS_PROVEN(NEW_ENSEMBLE) || MUTATED(CAS_BEFORE_PROOF));
  ensemble = NEW_ENSEMBLE;
  needsOld = false
}

/* Member 4 stands for no disk. */
active proctype Recoverer() {
  byte absent, rolledBack;
  bool isFound;
  atomic {
    select(absent : 0 .. 4);
    select(rolledBack : 0 .. 4);
    isFound = (holders & ensemble & ~BIT(absent) & ~BIT(rolledBack)) != 0;
    assert(isFound || !isCommitted || (holders & marked & ~BIT(rolledBack)) != 0);
    assert(isFound || rolledBack < 4 || marked == 0);
#ifdef WITNESS
    assert(isFound || !isCommitted || needsOld)
#endif
  }
}
