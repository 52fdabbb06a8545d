# With a full quota, a running client never adopted a closed client's writes

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A page created a client before it closed the old one. Nothing was sent, and a reload lost 18 unsaved writes of 30.
- **Cause.** Only a client's first adoption took queues from memory, and only those of its predecessors.
- **Fix.** Every adoption takes those of its page's closed clients with the same object and principal.
- **Tests.** `offline-store.test.ts`, "a running client adopts the writes of a closed one" and "neither adopts nor discards another principal's writes".
