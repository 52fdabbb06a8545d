# Short-lived senders and targets blocked every backup

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** While new objects sent one message to other new ones and both deleted themselves, `backup` exited with 1 after 12 rounds.
- **Cause.** A tombstone has no name, so every deleted object counted as the possible sender of every unresolved inbox entry. Each round added all later pairs.
- **Fix.** An inbox entry has the sender's epochs, so only an object that can have had such an epoch counts. A tombstone with a revision of
  at most 3 had exactly one epoch: a deletion that could reach revision 3 with two epochs writes 4.
- **Second fix.** A higher revision gives only an upper bound, so senders that changed owners, took further checkpoints or reused names still failed
  the run. A target's tombstone now holds the first 8 bytes of each sender's object key, which names the sender's tombstone exactly. A first epoch in the
  sender's tombstone was rejected: lifetimes overlap in a steady flow, so each sender would still match its successor's target.
- **Third fix.** A purging sender conflicted with every erased target, because the check assumed that any of its removed messages could be the
  target's first. The ranges of the target's inbox entry show that first order.
- **Cost.** No request. 8 more bytes for each sender in a tombstone of format 4.
- **Test.** `ErasureDuringCutTest`.
