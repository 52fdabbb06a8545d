# An older stored write overwrote a newer one

- **Found by** an independent test, by a model.
- **Symptom.** Offline, tab 1 wrote `old` and closed, tab 2 resumed that write, and tab 3 wrote `new`. If tab 3 reconnected first, `old` was applied last.
- **Cause.** Resumed queues counted as those of a running tab, so that a frozen tab would block nobody. The random order test exempted them.
- **Fix.** They are predecessors like all queues of ended clients. A waiting client [takes over](../decisions/stored-write-order.md) those of a frozen tab, which also ends the wait that [an earlier fix](tabs-opened-together.md) had left open.
- **Cost.** `open` takes 1 s instead of 0.5 s while another tab has resumed writes. Each takeover leaves one small row.
- **Tests.** `offline-store.test.ts`, "sends its writes after those that another tab has resumed" and the takeover tests; `store-order.test.ts` without its exemption.
