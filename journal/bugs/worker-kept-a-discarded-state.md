# A worker kept the memory of a discarded state

- **Found by** an independent test.
- **Symptom.** After a `restore` of 190 MB in a container of 2 GiB, the load got `overloaded` without end.
- **Cause.** The idle worker never collected the state, and the node's budget counted its resident size. A collection alone freed 7 of 273 MiB in a model, because glibc keeps freed blocks of 4 KiB.
- **Fix.** The worker collects after it has discarded an eighth of its limit. Pages lie in blocks of 512 KiB or more, and the node fixes glibc's threshold for mapping such blocks. The model then went from 259 to 74 MiB.
- **Cost.** A full collection after large discards. Values of 4 to 256 KiB, and SQLite's own heap, are reused but not returned.
- **Test.** `deploy.test.ts`.
