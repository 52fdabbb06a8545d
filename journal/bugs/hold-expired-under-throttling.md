# A hold expired while the store throttled writes

- **Found by** an independent reading, and shown in the simulation.
- **Symptom.** The nodes deleted the hold of a running backup, although the store accepted writes for 3 s of each minute. Such a run exits with 1 if it meets an erasure.
- **Cause.** A renewal was one request every 10 s, so twelve failures in a row ended the hold.
- **Fix.** A failed renewal is repeated after 1 s. It reads the key first, so it cannot bring back an ended hold.
- **Test.** `HoldTest.keepsAHoldWhileTheStoreAcceptsWritesForThreeSecondsOfEachMinute`.
