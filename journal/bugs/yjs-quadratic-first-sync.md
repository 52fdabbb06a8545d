# One bold word made a large Yjs sync quadratic

**Found by** an independent test of the client libraries, by a model, in an unreleased change.

**Symptom.** 500,000 map entries after a bold title loaded in 29.7 s, against 1.6 s without the bold.

**Cause.** All structs after a withheld marker stayed pending, and Yjs encodes those again for each message.

**Fix.** [Nothing is withheld](yjs-local-copy-erased-formatting.md). The document loaded in 5.7 s (one run, beside other tests).

**Test.** `yjs.test.ts`, "leaves no structs pending between the messages of a sync".
