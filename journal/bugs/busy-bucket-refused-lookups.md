# A busy bucket made nodes refuse, abandon and repeat lookups

**Found by** a run at full size.

**Symptom.** 72,000 activations were refused while boards were created, and 50,000 in a restart, although the bucket answered. That restart abandoned 82,000 lookups.

**Cause.** A lease write of over 1 s counted as an outage, and a read that took 300 ms made its lookup ask all peers. Clients that were refused, or had waited for 2.5 s, went to other nodes, each of which read the head again.

**Fix.** A refusal needs failures and 4 s without a success, and a search needs reads that have stopped. A request whose wait times out joins the same lookup again, and a waiting client is told to stay.
See [the decision](../decisions/admitting-activations.md).

**Second fix.** The 4 s broke the promise of a refusal in about 1 s. They now apply only if some failure was a `SlowDown`, a 429 or took over 1 s, as an overload's do.
Errors and failed connections refuse a lookup after 1 s again. One failing write on an otherwise idle node is still no outage until the lease's write fails too, as in 0.3.0.
The test that held lookups through 2.5 s of write errors asserted the broken promise, and now throttles all requests instead.

**Cost.** In the first 4 s of an outage in which the bucket hangs or throttles, a request for a cold object waits instead of being refused; before, that lasted 1 to 4 s. A client that has waited for over 1 s for an activation suspects a silent gateway after 5 s.
If a notice of a revocation is lost, a gateway reads the lease up to 3.2 s later. For a short time after a crash, a returning socket's object without an owner starts on a node that a hash selects, and moves later.

**Tests.** `LookupCostTest`, `ActivationQueueTest`, and `SessionRoutingTest`: `asksTheSameNodeAgainWhileItsLookupContinues` and `announcesAnIntervalUntilASlowLookupEnds`.
