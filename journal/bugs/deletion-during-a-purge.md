# A deletion during a purge threw on the event loop

**Found by** the random simulation, in one seed.

**Symptom.** An object with salvaged writes was deleted while its purge read the salvage. The owner threw a `NullPointerException` on its event loop.

**Cause.** The purge then read the object's state, with the id from the head. That head had become a tombstone, which has none.

**Fix.** A read of states or records fails with an error once its claim has written a tombstone. The deletion erases the salvage itself.

**Cost.** None.

**Test.** `KeptSalvageTest.deletesAnObjectWhileItsPurgeReadsSalvage`.
