# The repeat of a request was refused after its handler changed the payload

**Found** by an independent test of the object API, by a model. The repeat of an applied write got `idempotency_key_reused`, and a resend closed its socket.

**Cause.** The fingerprint and the checksum were computed after the handler, from the array that the handler had.

**Fix.** The handler gets a copy. See [handler-reruns-on-changed-input.md](handler-reruns-on-changed-input.md).

**Cost.** That copy. Fingerprints that an earlier build stored stay wrong until they expire.

**Test.** `SharedArrayTest`, the two tests of repeats.
