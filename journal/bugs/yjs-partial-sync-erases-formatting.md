# Opening a large Yjs document erased its formatting

**Found by** an independent test of the client libraries, by a model.

**Symptom.** A client only opened a document of 200 kB, and a link vanished for both authors and in storage.

**Cause.** Each message is one Yjs transaction, after which the client deletes format markers that look redundant, and uploads that
deletion. A partial document is a state that no author had, so live markers can look redundant. An unreleased change split syncs at
128 KiB, also inside an update, and sent deletions before later structs.

**Fix.** That change is reverted. The released code had the same fault above 512 KiB. Now each message merges whole stored updates with
their deletions, in the stored order, so a reader only passes through earlier versions of the document. Withholding markers instead
[failed](yjs-local-copy-erased-formatting.md). A client gets no live updates until it has synced; its later pages include them.
An instance that has lost a transfer closes the socket, and the client reconnects. That close is not tested.

A reader can still delete [a marker that was redundant](yjs-redundant-marker-erased.md) at a message boundary and became live later. In
60,000 random histories on Yjs alone, such a boundary changed no formatting; one without the deletions changed 32.

**Cost.** While any client syncs, authors receive their own updates. [Slow links](yjs-slow-first-sync.md) remain open.

**Test.** `yjs.test.ts`, "keeps a link when a newcomer loads 200 kB", "keeps formatting when a newcomer loads 4000000 bytes" and "a reader of
random formatting deletes nothing".
