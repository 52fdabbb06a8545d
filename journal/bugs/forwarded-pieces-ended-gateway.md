# Slow first syncs ended a gateway

- **Found by** an independent stress test, by a model.
- **Symptom.** 250 slow clients that opened boards with an image of 4 MB ended a gateway with a heap of 1 GiB.
- **Cause.** An owner sends a piece if it has memory itself, and a piece holds at least one whole value. The gateway counted the pieces, but refused none.
- **Fix.** While sockets hold half of the gateway's budget, a large piece closes its socket with the retryable `slow_reader`.
- **Cost.** Those clients reconnect.
- **Tests.** `SessionMemoryTest.holdsForwardedPiecesOnlyUpToHalfOfTheBudget`.
