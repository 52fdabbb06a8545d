# One reconnect before a failover closed all other sockets

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A client replaced its socket, `onOpen` listed the connections, and the owner was killed at once. None of 20 other sockets resumed.
- **Cause.** The lookup fenced all connections for the sake of the replaced one, and the attached ones are saved past that fence only 200 ms later.
- **Fix.** `Detachments` keeps the ids of connections that were replaced, closed by the host, or closed after a move. A lookup fences exactly those, and so does an open once 96 are listed.
- **Cost.** One fence for each of them, at the next lookup or in such an open.
- **Lost links.** A lookup still fences all after a lost link or a detachment, and if the list overflows its 128 entries between two opens: the list is bounded, because it has no reservation and is written in one record. A detached socket is meant to resume, so it cannot be fenced in advance. An object with up to 128 sockets now saves them right behind that fence, which costs one message for each.
- **Lost saves.** A larger object saves only after 200 ms, and at any size an owner can fail between the fence's commit and its output. The fence's record therefore stores the ids of the attached connections, which are exempt from it. That costs 8 bytes of state for each socket, until the next such lookup. The ids are in 64 partitions, and only changed ones are written, because a lost link can cause a lookup in each `onClose`. The previous release ignores them, so the saves remain.
- **Test.** `ClientIdentityTest.resumesOtherSocketsAfterAReplacementAndALookup`, `resumesOtherSocketsAfterALostLinkAndALookup` and `resumesOtherSocketsAfterManyReplacementsAndOneLookup`; for lost saves, `resumesACrowdAfterALostLinkAndALookup`, `ResumptionTest.resumesOnlyTheListedSocketIfTheOutputOfALookupIsLost` and `doesNotResumeAListedSocketThatALaterLookupHasMissed`.
