# A restore stopped its object for a whole outage, and closes plain sockets

- **Found by** a review of the documented limits, by a model.
- **Symptom.** While the bucket refused writes, `restore` stopped its object until the outage ended. A restore also closes plain WebSockets with 1012.
- **Cause.** The object stopped before the command's first write, and a stopped epoch cannot resume. The restore releases the object, and a plain socket ends with its owner's epoch.
- **Fix.** `restore` and `salvage --apply` write the head while the object runs, and stop it only after that write and before their deadline. An outage that starts between the two writes still stalls the object, as it does [a move](../decisions/moving-sockets.md#a-move-that-meets-a-bucket-outage).
- **Cost.** One more write of the head. A restore holds the earlier state in memory while it waits.
- **Open.** An attempt reattached a plain socket after an orderly detachment. The socket stayed open, but `onOpen` ran twice for one connection, without `onClose`. Resuming it without a handler is wrong too, by reading: a plain protocol has no subscription through which the host could send the restored state, so a Yjs client would keep editing a document that the object no longer has. The close is what makes it sync again.
- **Tests.** `RestoreAvailabilityTest.keepsTheObjectRunningWhileTheBucketRefusesWrites`; `keepsAPlainSocketOpen` is expected to fail.
