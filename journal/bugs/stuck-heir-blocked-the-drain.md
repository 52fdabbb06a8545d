# An heir's stuck recovery blocked the alarms of a complete log

- **Found by** an independent test on real processes.
- **Symptom.** A log closed as complete, and one of its heirs was killed with a follower. No alarm of that log fired until the heir's recovery ended, also of objects with another heir.
- **Cause.** The drain waited for all heirs, and only a takeover or the drain writes the wake-up entry of a tail.
- **Fix.** After a quarter of a revocation timeout, a drain visits the objects of the other heirs, and leaves the lease CLOSED.
- **What remains.** The stuck heir's share waits for its log, like its own objects. It may have confirmed their writes on the missing disks, and nothing else would show that.
  A marker in the bucket before an heir's first start would help only if no client asked for any of its objects, and would cost every failover a request and a stored format. Not built.
- **A failed attempt.** Lookups and the drain ignored an heir that is revoked. Its share's alarms then fired, but an object on which it had confirmed a write answered with the state before that write.
  The survivors see the same in both cases, because the heir's record is only on the missing disks. Evidence for each object would be a PUT before its first confirmation, which is what inheriting avoids.
- **A design that could close it,** not modelled or built: an heir confirms an inherited object's first write only once every disk of its ensemble has it, apart from the dead owner's, and otherwise claims the head first.
  Any one of those disks, once sealed, would then name the objects that have to wait. It changes R22, needs a stored format, and needs reads of a log that is not closed.
- **Cost.** The final drain repeats that pass, at two reads for each object.
- **Test.** `InheritanceTest.firesAlarmsBesideAnHeirWhoseLogWaitsForDisks`. `servesNoEarlierStateWhileTheLogOfAnHeirWaitsForDisks` fails with that attempt.
