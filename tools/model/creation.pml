/*
 * R21: an import or a recovery creates a sender and the target of its message in one batch.
 *
 * Two runs of the command overlap, and each may stop at any step. Another batch replaces the target.
 * Nodes claim objects, clients write to the target's name, and both objects may be deleted.
 *
 * Checked: the sender runs only after its batch has installed the target, that head is not replaced
 * once the batch has committed, and the batch's sender runs in only one life of its name.
 */

/* Each value of MUTATION removes one part of the rule. */
#define CLAIM_WITHOUT_CHECK 1
#define HEAD_BEFORE_BATCH_KEY 2
#define COMMIT_AFTER_REFUSAL 3
#define TOMBSTONE_DROPS_MARK 4
#define BATCH_READ_BEFORE_HEAD 5
#define REPLACE_WITHOUT_ABORT 6
#define COMMIT_WITHOUT_CAS 7
#ifndef MUTATION
#define MUTATION 0
#endif
#define MUTATED(name) (MUTATION == name)

#define SENDER 0
#define TARGET 1
#define MAX_DELETION_COUNT 2

mtype = { MISSING, STAGING, COMMITTED, ABORTED, VACANT, UNCLAIMED, CLAIMED };

mtype batch = MISSING;
mtype head[2] = VACANT;
byte revision[2];
bool has_mark[2];

bool was_target_installed;
bool was_target_replaced;
byte sender_run_count;

inline write_head(name, content) {
  head[name] = content;
  revision[name]++
}

active [2] proctype command() {
  byte name, read_revision;
  mtype read_head, read_batch;
  bool read_mark, has_refusal;

  atomic {
    if
    :: batch == MISSING && !MUTATED(HEAD_BEFORE_BATCH_KEY) -> batch = STAGING
    :: else
    fi;
    read_batch = batch
  }
  do
  :: name < 2 ->
    atomic { read_head = head[name]; read_revision = revision[name]; read_mark = has_mark[name] }
    read_batch = (MUTATED(BATCH_READ_BEFORE_HEAD) -> read_batch : batch);
    atomic {
      if
      :: read_mark && (read_head == UNCLAIMED || read_batch == COMMITTED) -> name++
      :: else ->
        if
        :: read_head != VACANT -> has_refusal = true; name++
        :: read_head == VACANT && revision[name] == read_revision ->
          write_head(name, UNCLAIMED);
          has_mark[name] = true;
          was_target_installed = was_target_installed || name == TARGET;
          name++
        :: else
        fi
      fi
    }
  :: else -> break
  od;
  atomic {
    (!has_refusal || MUTATED(COMMIT_AFTER_REFUSAL)) && (batch != ABORTED || MUTATED(COMMIT_WITHOUT_CAS));
    batch = COMMITTED
  }
}

active proctype other_batch() {
  byte read_revision;
  atomic { head[TARGET] == UNCLAIMED -> read_revision = revision[TARGET] }
  atomic { batch == STAGING -> batch = (MUTATED(REPLACE_WITHOUT_ABORT) -> batch : ABORTED) }
  atomic {
    revision[TARGET] == read_revision;
    write_head(TARGET, CLAIMED);
    has_mark[TARGET] = false;
    was_target_replaced = true
  }
}

active proctype node() {
  byte read_revision;
  do
  :: atomic { head[SENDER] == UNCLAIMED -> read_revision = revision[SENDER] }
    batch == COMMITTED || batch == MISSING || MUTATED(CLAIM_WITHOUT_CHECK);
    atomic {
      if
      :: revision[SENDER] == read_revision ->
        write_head(SENDER, CLAIMED);
        sender_run_count++;
        assert(was_target_installed && !was_target_replaced);
        assert(sender_run_count == 1);
#ifdef WITNESS
        /* The sender runs after the target was created by a client, deleted and installed. */
        assert(revision[TARGET] < 3)
#endif
      :: else
      fi
    }
  od
}

active proctype client() {
  atomic { head[TARGET] == VACANT -> write_head(TARGET, CLAIMED) }
}

active [MAX_DELETION_COUNT] proctype deletion() {
  byte name;
  atomic {
    if
    :: head[SENDER] != VACANT -> name = SENDER
    :: head[TARGET] != VACANT -> name = TARGET
    fi;
    write_head(name, VACANT);
    has_mark[name] = has_mark[name] && !MUTATED(TOMBSTONE_DROPS_MARK)
  }
}
