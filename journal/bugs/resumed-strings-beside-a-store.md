# Strings beside a store reordered writes, and brought decided ones back

An independent test of the fix for resumed queues found these. The first two repeat in Chromium.
The first and third share a cause: a string lets two pages have copies of one queue, and the pages did not compare them correctly.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two tabs hold three writes of one string. One discards a write, reloads, and resends the others. All three return as held. | A save leaves a longer record alone, and compared `lastNumber + decisionCount`. A reload restarts that count, so the other tab's stale record counted as longer. | Headers and strings carry the queue's `highestNumber`. A header of 0.3.0 has the sum instead. | "forgets the held writes of a string that one of two tabs has decided" |
| `resume: [first, second]` is sent in reverse if the store has only the second. 0.3.0 does the same. | The order was recorded for each string separately, so the unstored queue counted as the youngest. | The array's order is recorded, unless the strings overlap or the store has them in another order. | "keeps the order of two strings" |
| Seed 101 of the simulation with strings sends an edit ahead of a resumed one. | A page had the writes 1 to 8 of a queue whose record had 1 to 16. It counted that queue as its own, and adopted the successor before it had loaded the rest. | A shorter copy does not satisfy a successor, not even a held one, as in seed 590. Each read of the headers compares the lengths, not only a save. | "sends no edit ahead of one that another tab has resumed" |
| Seed 313 sends a later write first. | A string lists its held queues first. That counted as the order of a queue which the store had as pending. | The held queues of a string set no order. | "keeps the stored order of a write that is held only in a string" |

**First attempt.** A load took `highestNumber` from the header. The header in a correction also counts the writes that did not fit into localStorage, so the prefix counted as complete and erased a longer record.
A load now counts the payloads, and adds the decided ones. The test is "keeps a string's record beside the prefix".

**Rejected, by reading.**

- Restoring `decisionCount`: the merge of a stale string with a record would have to lower it, and it also shows whether a decision is saved.
- Creation times in strings: earlier strings lack them, and an old time would make a deletion or an overtaking hold writes that are sent today.

**Open.** A tab that still holds a write that the other has decided saves it again, as in 0.3.0. Skipping that save needs the identity of each decided write, because a decision renumbers the others.
The expected failure is "forgets a discarded write of a string although the other tab saves last".

**Open, and caused by the second fix.** An independent test in Chromium resumed `[A, B]`, where A is unstored and follows the stored queue X, and B is stored and older than X. A gets B's time minus 1, and overtakes X: 3 times of 3, and never on 0.3.0.
The array's order, A's predecessor and the stored times form a cycle. Not chaining the strings beside a younger stored queue would, by reading, reverse one tab's strings whenever another tab has written since, so it was not tried. The fix stays, because its bug needs only one tab.
The expected failure is "sends an unstored string after its predecessor".

**Seeds 1 to 600 with strings,** without 174: 8 failed before these fixes and that of the unsaved `suspend()`, and only 249, one of those, fails after them.
