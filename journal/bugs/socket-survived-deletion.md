# A socket resumed on the next object of its name

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A socket had seen no write. Its object was deleted, and the owner died before the close reached the socket's node. The socket resumed on the new object without `onOpen`, and received its keys.
- **Cause.** Only the client's last position revealed a deletion, and this client had none.
- **Fix.** A state that was saved in a deleted epoch does not resume. The socket closes with `object_deleted`.
- **Cost.** None.
- **Test.** `ResumptionTest.doesNotResumeOnTheNextObjectOfTheName`.
