# Strings beside a store still reorder writes, and bring decided ones back

An independent test of the fix for resumed queues found these. The first two repeat in Chromium; no fix was tried for any.

| Symptom | Cause | Expected failure |
|---|---|---|
| Two tabs hold three writes of one string. One discards a write, reloads, and resends the others. All three return as held. | A save leaves a longer record alone, and compares `lastNumber + decisionCount`. A reload restarts that count, so the other tab's stale record counts as longer. | "forgets the held writes of a string that one of two tabs has decided" |
| `resume: [first, second]` is sent in reverse if the store has only the second. 0.3.0 does the same. | The order is recorded for each string separately, so the unstored queue counts as the youngest. | "keeps the order of two strings if the store has only the second" |
| Seed 101 of the simulation with strings sends an edit ahead of a resumed one. | Not traced. | "sends no edit ahead of one that another tab has resumed" |

The comparison of lengths caused the first. It stays, because without it a tab with a shorter copy silently deletes flushed writes, whereas these return with the outcome `unknown`.
