# `suspend()` after a takeover held applied writes

- **Found by** an independent test in Chromium. No release had it.
- **Symptom.** An offline tab suspended writes that another tab had taken over and applied. The client that resumed the string held them as `unknown`.
- **Cause.** The row of the takeover outlives its queue. The resumed copy had another lock, so it counted as taken, with payloads that no other tab has.
- **Fix.** The first save of a resumed copy moves the queue to its own lock. The object deduplicates its writes, as for any string. Noticing the takeover sooner would only have shortened the window, because `suspend()` cannot wait for IndexedDB.
- **Test.** `offline-store.test.ts`, "holds no write that is suspended after another tab has taken it over".
