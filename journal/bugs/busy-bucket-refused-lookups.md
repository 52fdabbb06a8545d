# A busy bucket made nodes refuse, abandon and repeat lookups

**Found by** a run at full size.

**Symptom.** 72,000 activations were refused while boards were created, and 50,000 in a restart, although the bucket answered. That restart abandoned 82,000 lookups.

**Cause.** A lease write of over 1 s counted as an outage, and a read that took 300 ms made its lookup ask all peers. Clients that were refused, or had waited for 2.5 s, went to other nodes, each of which read the head again.

**Fix.** A refusal needs failures and 4 s without a success, and a search needs reads that have stopped. A request whose wait times out joins the same lookup again, and a waiting client is told to stay.
See [the decision](../decisions/admitting-activations.md).

**Second fix.** The 4 s broke the promise of a refusal in about 1 s. They now apply only if some failure was a `SlowDown`, a 429 or took over 1 s, as an overload's do.
Errors and failed connections refuse a lookup after 1 s again. One failing write on an otherwise idle node is still no outage until the lease's write fails too, as in 0.3.0.
The test that held lookups through 2.5 s of write errors asserted the broken promise, and now throttles all requests instead.

**Third fix.** An independent test made the PUTs of a sixteenth of the heads fail. Between lease renewals they were a quiet node's only writes, and probes succeed only every 1.3 s, so a third of the other objects were refused.
The 1 s now applies only if no probe has succeeded for 4 s. An outage that follows such a probe is refused up to 3 s later.

**Cost.** In the first 4 s of an outage in which the bucket hangs or throttles, a request for a cold object waits instead of being refused; before, that lasted 1 to 4 s. A client that has waited for over 1 s for an activation suspects a silent gateway after 5 s.
If a notice of a revocation is lost, a gateway reads the lease up to 3.2 s later. For a short time after a crash, a returning socket's object without an owner starts on a node that a hash selects, and moves later.

**Open: the 4 s.** On three real nodes, the time from the start of an outage to the refusal of a request that was sent then, in 6 to 8 outages that hang or answer `SlowDown`:

| Other traffic | 0.3.0 | Now |
|---|---|---|
| Writes to running objects | 1.5 to 4.2 s | 1.2 to 3.9 s |
| Also 5 new objects a second on each node | 1.8 to 3.6 s | 3.3 to 4.3 s |

So 0.3.0 missed the second too, because it waited for a lease renewal, and a busy node now always has its worst case. A hanging request fails only at its timeout of 1.5 s.
Until then it equals a store with a queue, and judging sooner is what refused the 72,000 activations.

**Open: heads that hang.** Beside 20 requests a second for objects whose heads never answer, an independent test saw other activations take up to 19 s. By reading, each attempt holds the window until its timeout, and
counts as throttling. No fix was tried: it needs a window for each range of keys.

**Tests.** `LookupCostTest`, `ActivationQueueTest`, and `SessionRoutingTest`: `asksTheSameNodeAgainWhileItsLookupContinues` and `announcesAnIntervalUntilASlowLookupEnds`.
