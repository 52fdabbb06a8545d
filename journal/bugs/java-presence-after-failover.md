# The Java listener missed participants that were lost with the owner

**Found by** an independent test of the client libraries, by a model.

**Symptom.** `listParticipants()` became empty, and `onPresence` never reported the departure.

**Cause.** The timeout after a Welcome removed participants without a callback.

**Fix.** It calls `onPresence` for each.

**Test.** `ObjectConnectionTest.reportsThatAParticipantHasLeftIfTheNextOwnerDoesNotAnnounceIt`.
