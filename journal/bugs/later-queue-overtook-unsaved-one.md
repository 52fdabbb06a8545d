# A page's later write overtook one that the store lacked

- **Found by** an independent test in Chromium.
- **Symptom.** With a full quota, a page had a resumed write of over 1 MiB and a later one. After a reload the later one went first, or alone if there was no string.
- **Causes.** An unload put each queue into localStorage separately, so it could leave a gap. A string's unstored queue counted as the youngest.
- **Fix.** An unload records no queue behind an incomplete one that it follows. A string's queues get ascending times, and the client sends in that order.
- **First attempt.** It linked only queues whose times were reversed. The simulation showed that two pages can store a string's queues under different locks, so each queue now lists the earlier ones.
- **Tests.** `faults.test.ts`, "of suspended clients"; `offline-store.test.ts`, "a write that exceeds localStorage".
