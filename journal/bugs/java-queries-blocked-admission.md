# Pending queries kept a Java client from being admitted

- **Found by** an independent test, by a model.
- **Symptom.** With over 4 MiB of queries, every socket to an object with `admitWith` closed with `overloaded`.
- **Cause.** The library sent queries before the Welcome, and a deferred admission holds only 4 MiB.
- **Fix.** Queries wait for the Welcome, as in the TypeScript library.
- **Cost.** A query on a new socket takes one more round trip.
- **Tests.** The conformance trace "a query waits for the Welcome".
