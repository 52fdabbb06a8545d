# A decoded typed array exposed other objects' data

- **Found by** an independent test.
- **Symptom.** `points.buffer` of a stored or passed array had 8 KiB, with another object's note in it.
- **Cause.** Node's deserializer returns a view of its input or of its buffer pool, which the runtime also used.
- **Fix.** Each decoded view gets a buffer of exactly its bytes. The runtime has a pool of its own, and Node's is off, so `Buffer.from(text).buffer` is private too.
- **Cost.** A copy of each array, and slower small `Buffer` allocations in applications.
- **Test.** The scenario `ownDecodedMemory`, and `random-programs.test.ts`.
