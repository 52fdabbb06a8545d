# A client with an old position waits for a bucket outage

- **Found by** an independent test, by a model.
- **Symptom.** A client whose position or mirror was over 128 activations old got no Welcome until the outage ended.
- **Cause.** Only the bucket has the epochs before the head's table.
- **Fix.** Such a mirror is not checked any more, and gets the state.
- **Open.** The client's own position still waits. Admitting it unchecked would apply its writes to a history that may lack what it has seen.
  A complete table makes each head write grow with the object's age, and loading it at each activation costs a read of the whole index.
- **Tests.** `OldPositionTest`; its second test is expected to fail.
