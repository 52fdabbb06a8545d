# The memory stress test fails with TLS on four CPUs

Open, and not traced. `bin/memory-stress 60 2` ran three times on four CPUs of a busy machine, the first time beside another cluster.

- **Two runs** failed after the round with crowds, because steady readers were disconnected: 4 of 152 and 2 of 156 downloads. Strokes took 33 to 40 s then, and many of the crowds' connections
  failed. The test's own process may have been too starved to read steadily.
- **One run** was stopped in its second round, 156 s after that should have ended. The nodes were idle until a write 3 minutes after the round's start. That fits an HTTP write that got no answer
  until the client's timeout, which the test counts as a disconnection. No thread dump was taken.
