# Large broadcasts close healthy sockets

- **Found by** an independent test of the limits, by a model.
- **How it showed.** A transaction broadcast 60 MB, of the 64 MiB that it may send. Sockets on the owner closed with `slow_reader` before their first message.
- **Cause.** A commit appends all of its output before any socket writes. A socket that is not blocked has an allowance of 32 MiB for that, beside the limit of 16 MiB.
- **Attempt, undone.** The allowance included a transaction's 64 MiB of messages, so a feed could hold 112 MiB.
- **Why it was undone.** In an independent load test, by a model, four objects each broadcast 60 MB on two nodes with heaps of 512 MiB. In two runs, 16 and 18 of
  the 18 healthy plain sockets of other objects closed with `slow_reader`, and none without the attempt. By reading, the four feeds exceeded half of the memory
  budget, where any frame of over 17 KiB closes its sockets. The old bug closes only the broadcasting object's sockets.
- **Not tried.** Granting the 64 MiB only while unread output is far below that threshold, or closing the largest feeds first.
- **Test.** `BroadcastBurstTest` has the expected failure.
