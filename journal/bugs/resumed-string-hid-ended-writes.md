# A resumed string made an ended client's writes look like a running tab's

- **Found by** an independent test in Chromium.
- **Symptom.** One tab had resumed a stored write, and another got it from `suspend()`. A third tab did not wait for it, so the older write won.
- **Cause.** The second tab's save replaced the stored header, with its own running lock and a new time.
- **Fix.** A resumed queue that the store already has keeps its time and its predecessors, and gets a lock that is not running, so that others can also take it over.
- **Test.** `offline-store.test.ts`, "follows an ended client's write that two tabs have resumed".
