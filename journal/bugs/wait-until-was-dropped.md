# A deploy or a stop dropped the entry's waitUntil work

- **Found by** an independent test, by a model.
- **Symptom.** The entry answered 202 and stored its event later. Of 20 events, none was stored across a deploy with 18 s of work, or across SIGTERM with 3 s.
- **Cause.** The node did not know of that work. It ended a replaced worker after 10 s, and its own process at once.
- **Fix.** The worker tracks the entry's requests and promises, and answers `drain` when they have ended. A stop waits before the handover for the work that it has by then, and the last node refuses further requests.
  It waits again after its port has closed, when stubs reach the other nodes. Each wait takes at most 30 s, and an expiry of the last one is logged.
- **Limit.** If all nodes stop at once under traffic, each can accept work after its first wait, whose stubs then fail with a logged error.
- **Tests.** `entry.test.ts`, `LastNodeStopTest`.
