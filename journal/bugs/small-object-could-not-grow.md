# A small object could not grow beside memory that cannot be refused

- **Found by** `MemoryStressTest`, in one of 11 runs with seed 1 on four shared CPUs.
- **Symptom.** After a failover, a stroke got `overloaded`: "cannot grow to 12108 bytes".
- **Cause.** Small states may exceed the share of states by a 32nd of the budget, but that margin was measured on the whole share. Retained snapshots, outboxes and untracked memory count there
  without a check, and so can take the margin at once. Which of them did in that run is unknown. In a traced run, one measurement of an object added 27 MiB, and left the share 17 MiB over, where the margin is 11.
  A small load failed in the same way, and then waited as a large one.
- **Fix.** Beyond that margin, small writes and small loads have an overdraft of a 128th of the budget. It counts only its own grants, and starts again when the states fit in their share.
  A small load that has outgrown an ordinary reservation is repeated as a small one first.
- **The first fix was incomplete.** An independent test showed that reads of 53 objects of 50 KB used up the overdraft until the shortage ended, and that a load in steps of over 64 KiB got none.
  A load now returns its part when the state leaves memory, and such steps may take the first half.
- **So was the second.** In an independent test, 56 objects wrote 50 KB each and left memory, and then no object of 1 KB loaded: only loads returned their overdraft.
  Writes now return theirs too, up to the size of the state that leaves. Loads have a separate overdraft, because one resident object can still use up that of writes.
- **Rejected.** A larger margin only moves the case. An assured share for small states would not help a node that many small objects have filled.
- **Cost.** A node can exceed its budget by two further 128ths. Deletions do not refill the overdraft, so a lasting excess still refuses growth in the end.
- **Tests.** The two tests of `MemoryShortageTest` that end in `WhileOtherMemoryExceedsTheShareOfStates`, and the three with `Overdraft` in their names.
