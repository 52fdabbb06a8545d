# A resumed string made an ended client's writes look like a running tab's

- **Found by** an independent test in Chromium.
- **Symptom.** One tab had resumed a stored write, and another got it from `suspend()`. A third tab did not wait for it, so the older write won.
- **Cause.** The second tab's save replaced the stored header, with its own running lock and a new time.
- **Fix.** A resumed queue that the store already has keeps its time and its predecessors, and gets a lock that is not running, so that others can also take it over.
- **Test.** `offline-store.test.ts`, "follows an ended client's write that two tabs have resumed".

The same test found the reverse: a string's write overtook an older stored one that another tab had resumed, because only a client's own queue waited.
A resumed queue now waits for its predecessors, and one that the client adopts meanwhile goes ahead of it. The test is "a string's write follows the stored one".
