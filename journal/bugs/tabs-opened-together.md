# A tab waited for a frozen one that was opened with it

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** Two tabs were opened offline at once. The one that resumed a stored write was frozen, and the other sent nothing.
- **Cause.** [The order of stored writes](connected-client-reorders-stored-writes.md): one `open` saw the other's marker, and never learned that the queue was resumed.
- **Fix.** A second lock shows a resumed queue. A page that sees it forgets the queue, unless it has had it itself. `open` waits for other stores' markers to go.
- **Tried and undone.** Ending the wait of an existing client too. In seed 52 of `store-order.test.ts`, an older write then followed two later ones.
- **Cost.** `open` takes up to 500 ms longer while an unused store or a connected client has an ended queue.
- **Tests.** `offline-store.test.ts`, "takes over a write that a frozen tab has resumed", since [a later fix](resumed-writes-overtaken.md).
