# A socket that the host had closed or replaced resumed

- **Found by** an independent test of the object API, by a model, and by a seed of `ClientLibraryTest`.
- **Symptom.** A client replaced its socket, its user was revoked, and the owner died before the first socket's node learned of it. That socket resumed, read and wrote. A socket of a client's previous id could also resume beside its successor.
- **Cause.** A socket that the host closed counted as gone for good, so a later `getConnections` stored no fence for it.
- **Fix.** A close by the host, and the end of a connection that has moved, count as detachments. Every change of a connection that has moved stores a fence. An open with a `previousClientId` stores one for exactly that principal and id.
- **Cost.** One record for such an open, and for the first lookup after such a close.
- **Tests.** `ResumptionTest.doesNotResumeAReplacedSocketThatALookupHasMissed`, `ClientIdentityTest.doesNotResumeTheSocketOfAPreviousIdBesideItsSuccessor`.
