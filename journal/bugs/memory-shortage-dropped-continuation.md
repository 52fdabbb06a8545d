# A memory shortage dropped a continuation

- **Found by** a review of the code, and confirmed by an independent test of the object API, both by models.
- **Symptom.** 24 objects on three nodes of 1 GiB each wrote 8 MB in the continuation of a call. For 12 of them, neither the success nor the failure continuation took effect.
- **Cause.** A shortage rolls the handler back and discards the instance, whose fields may be ahead of the storage. A continuation belongs to that instance, so it cannot run again: on the old one it would repeat its changes of fields.
- **Fix.** A continuation that can write is not bound by its pool's share. It takes any memory that the node's budget and heap have free. In the same test, all 24 then applied. Beyond the budget it may take more, while all writes, or all handlers, hold at most a 16th of the budget. An object also stays resident while a continuation waits for the copy of its input.
- **Cost.** Other work may wait until that memory is released. The node can exceed its budget by those two 16ths.
- **Limit.** The continuation is still lost with its instance, as in a failover, if it needs more than that when it runs, or the state cannot grow. Its need is unknown before it runs. Always waiting for the largest need would stop all continuations of a nearly full node, also those that delete data.
- **Failed attempt.** On a node over its budget, each continuation first waited for the memory of the largest transaction. The waiters held their replies, so they kept the node over its budget until their timeout. It was undone. The test that showed this had also met [another bug](reply-burst-dropped-continuations.md).
- **A later attempt** made handlers wait for memory, and [was undone](memory-shortage-discarded-instances.md).
- **Test.** `MemoryShortageTest.runsAContinuationWhileThePoolOfHandlersIsFull` and `runsAContinuationAfterTheWholeBudgetWasUsed`; `ContinuationInputTest.keepsAnObjectWhoseContinuationWaitsForTheCopyOfAHistoryPage`. `MemoryShortageTest.runsAContinuationAfterOtherWritesUsedTheWholeBudget` is expected to fail.

**Later.** No test of this entry is an expected failure any more.
