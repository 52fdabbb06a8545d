# One handler timeout hung a large object

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A handler of a board of 300 MB ignored its interrupt on a node with a heap of 1 GiB. The board never answered again.
- **Cause.** The state of an abandoned turn was rebuilt from the history, as a second copy that could not fit. The first cannot be dropped, because the abandoned thread still refers to it.
- **Fix.** An object above a 32nd of the budget takes a copy-on-write snapshot before each turn, and resumes from it. A smaller one always fits in the share of history reads.
- **Cost.** Each turn of such an object copies the pages that it writes, and their page table. This was not measured.
- **Tests.** `LargeObjectTest.resumesAfterATimeoutWithoutASecondCopyOfTheState`.
