# The admin page showed stale data as current

**Found by** an independent test of the pages in a browser, by a model.

**Symptom.** It showed "3 of 3" for 20 s after its own node was paused.

**Cause.** Only the fetch timeout of 20 s marked the page as stale.

**Fix.** A request that is unanswered for 2 s does, and continues to wait.

**Test.** `admin-page.test.ts`, "marks its data as stale while its own node does not answer".
