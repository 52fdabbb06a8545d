# Legal Yjs updates made a document unloadable

**Found by** an independent test of the client libraries, by a model.

**Symptom.** After 400 kB of text and an image of 3.9 MB, or after 500,000 deletions, no new client synced. In the second case it
showed deleted text.

**Cause.** The object joined runs past the message limit, and sent all deletions in the last message.

**Fix.** A message merges at most 4 MB of stored updates, each with its own deletions. Paging the deletions apart from their updates
[erased formatting](yjs-partial-sync-erases-formatting.md), and was reverted.

**Test.** `yjs.test.ts`, "syncs a newcomer to an update of almost 4 MiB that follows others" and "syncs a newcomer to 500,000
separate deletions"; `DocumentIndexTest.dividesDeletionsThatTogetherExceedTheMessageLimit`.
