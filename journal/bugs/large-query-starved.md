# Smaller answers starved a large one

- **Found by** an independent test of unreleased changes, by a model.
- **Symptom.** On a link of 2 MB/s, a Query with an answer of 4 MB timed out after 30 s, while about 120 later ones of 500 kB were answered.
- **Cause.** An answer was discarded if it and the waiting ones exceeded 4 MiB, so a large one needed an empty queue.
- **Fix.** Only the waiting answers count, and the oldest deferred Query is repeated first.
- **Cost.** About 12 MiB of answers can wait for a socket, instead of 8 MiB. Its limit remains 16 MiB.
- **Test.** `SocketBackpressureTest.answersALargeQueryWhileSmallerOnesStayInFlight`.
