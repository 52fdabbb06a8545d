# A client with an old position waits for a bucket outage

- **Found by** an independent test, by a model.
- **Symptom.** A client whose position or mirror was over 128 activations old got no Welcome until the outage ended.
- **Cause.** Only the bucket has the epochs before the head's table.
- **Fix.** Such a mirror is not checked any more, and gets the state.
- **A request** with such a position waited 30 s for 504 and an unknown outcome. It is now refused with `unavailable` once reads and writes both have an outage.
  At first that also refused a position in the head's inline records or before a purge, which needs no read. An independent test found that; only a position in a chunk is refused now.
- **Open.** The client's own position still waits. Admitting it unchecked would apply its writes to a history that may lack what it has seen.
  A complete table makes each head write grow with the object's age, and loading it at each activation costs a read of the whole index.
  The loss entries alone cannot decide: they miss an undeclared loss, which only this check reports.
- **Tests.** `OldPositionTest`; `admitsAClientWithAnOldLastPosition` is expected to fail.
