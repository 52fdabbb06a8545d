# The Yjs example on the real library

**Problem.** The Java example divided a large sync into messages, and a client can [erase formatting](../bugs/yjs-redundant-marker-erased.md) after any of them. It never compacted.

**Options.**

- Dividing the compacted document: every boundary is a state that no author had.
- Sending the parts in descending order, so that they stay pending: by reading, a local copy that loads meanwhile completes them early, as [before](../bugs/yjs-local-copy-erased-formatting.md).
- Fragments of one message, paced by the client: no limit, but it needs a new frame and flow control between the gateway, the owner and the worker.
- One message, as the package's own server sends. Chosen. A script's plain message may have 30 MiB, which fits in a frame between peers.

**Cost.** A document of over 30 MiB, or one that takes over 30 s, must first be loaded over HTTP. The Java example synced the first kind, at the risk of its formatting.
Each newcomer's copy waits in the node's memory, so equal large messages now share one frame.

**What failed.** With `--worker-memory` of 256 MiB, a document of 30 MB ended its worker, which holds the stored bytes, the document, and the copies that encoding makes.

[Fragments](script-messages-and-memory.md) have since removed the limit of the size.

**Keys.** The Java example numbers an update by the count of keys. After a compaction it would overwrite a key in that form, so the new keys have another, under the same prefix.

**Not fixed.** [Awareness after a reconnect](../bugs/yjs-awareness-after-reconnect.md) is decided by the client.
