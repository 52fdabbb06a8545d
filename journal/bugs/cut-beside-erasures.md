# Erasures during a backup lost messages, or failed every run

- **Found by** a review by a model, and shown on real processes by an independent test, also by a model.
- **Symptom.** If both ends of a message were purged during a run, `backup` exited with 0 and the restored cluster had lost the message. If objects kept deleting or purging themselves, every run exited with 1.
- **Cause.** An erased object cannot go back. The check only reported a conflict, and only if it found the message in the other end's retained records.
- **Fix.** The other end moves forward instead, and is copied again. If its records are erased too, `ErasureCheck` compares the two inboxes and outboxes, and assumes a conflict wherever they cannot exclude one. A tombstone's inbox serves for a deleted object. Purged objects in conflict are read again together. The command still only reads the cluster's bucket.
- **Cost.** Each round waits for two lease renewals and lists the heads. With ten pairs that each sent and purged twice a second, one run took 20 s, and with five self-deleting senders a second 18 s.
- **Tests.** `ErasureDuringCutTest`.

## What remains

- After 12 rounds the command exits with 1. That happens if each round's additions need further erased records. One example is a purging
  sender with several targets, of which one purges too, with no pause as long as a round. Its state does not say where a removed message went, so no two states
  can be shown to match. `findsACutWhileASenderWithSeveralTargetsAndItsTargetKeepPurging` is the expected failure.
  An inbox entry shows the first order of each range, but not the orders inside one, and the sender's state does not keep the last removed order for each target. A fix needs more in the stored state, or the erased records from the logs.
- Before format 4 is enabled, a [message between two deleted objects](cut-missed-message-between-deleted-objects.md) is not checked.

**Later.** No test of this entry is an expected failure any more.
