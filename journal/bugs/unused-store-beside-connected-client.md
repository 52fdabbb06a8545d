# An unused store kept an ended tab's writes from a connected client

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** The writes waited for the page's next client or its end, and then replaced later, confirmed ones.
- **Cause.** `open` locks what it loads, and a store cannot know whether it will get a client.
- **Fix.** Each connected client holds a lock. Every 3 s, a store without a client looks for one, and then releases its writes.
  A client that it gets later [waits for them](connected-client-reorders-stored-writes.md).
- **Cost.** Such writes are sent after about 4 s instead of 1 s. A frozen page keeps them until it resumes.
- **Tests.** `offline-store.test.ts`: "a running client adopts an ended tab's writes that an unused store has locked",
  "sends an ended tab's writes first although another tab's unused store has locked them", and the next.
