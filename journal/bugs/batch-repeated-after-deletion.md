# A batch of messages that deleted its target without end

- **Found by** an independent test of the object API, by a model.
- **Symptom.** An `onDelivery` called `deleteObject()`, and another message followed in its batch. With no fault, the board was deleted 103 times in 45 s, and 40 of 40 later confirmed writes were erased.
- **Cause.** The deletion cancelled the rest of the batch, which answered "not run" for all of it. Routing then sent the batch to the next object of that name.
- **Fix.** A batch that has started is never reported as not run. Its exchange holds the count of the committed messages, and a deletion answers with that count. This needs no new format.
- **Cost.** One more effect at the output gate for each message of a batch.
- **Test.** `RepeatAfterDeletionTest.continuesABatchAfterTheMessageThatDeletesItsTarget`.
