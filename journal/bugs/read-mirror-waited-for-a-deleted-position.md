# `readMirror` waited for a deleted position

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** In Java, a read at a position of a deleted object stayed pending while the name's successor had fewer writes.
- **Cause.** The library asked the object about a position only after the mirror had reached its sequence.
- **Fix.** It also asks once the mirror is in a later epoch, or empty.
- **Test.** `ObjectConnectionTest.failsAReadAtADeletedPositionWhoseSequenceTheSuccessorLacks`.
