# With a full quota, two closed clients' writes changed their order

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** The first client's write exceeded the quota, and the second's did not. The object applied `second,first,third`.
- **Cause.** A queue without a stored header did not count as pending.
- **Fix.** It does while any store of the page has it. An adoption selects from stored and unsaved queues together, and orders them by creation.
- **Rejected.** Adopting the two kinds in turn: a client that closed between them left queues that waited for each other. The test "after their first adopter has closed" keeps that case.
- **Fixed later.** [One saver for each page](../decisions/browser-store.md) saves no write before an earlier one.
- **Tests.** `store-order.test.ts` with a quota. `offline-store.test.ts`, the four that use `closeUnsavedAndSavedClients`; the one with another tab now passes.
