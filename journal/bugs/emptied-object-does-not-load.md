# An emptied object does not load on a smaller heap

Open. No fix was tried.

- **Found by** an independent test of the memory fixes, by a model.
- **Symptom.** An object of 160 MB deleted all its keys. 3 s later its node was killed, and restarted with 256 MiB instead of 1 GiB. The empty object then got
  `overloaded` for its load, in 2 of 2 runs. It loaded after a clean stop. The previous release refuses it too.
- **Cause.** By reading, the last snapshot precedes the deletions, and a load holds all of it before it replays them.
- **Why it is open.** A load would have to read the later records first, and skip the entries that they delete, which changes how every state is built.
  A snapshot after each large deletion would only shorten the interval. A node with the earlier heap can load the object.
- **Test.** `MemoryShortageTest.loadsAnEmptiedObjectWhoseSnapshotExceedsTheBudget` is expected to fail.
