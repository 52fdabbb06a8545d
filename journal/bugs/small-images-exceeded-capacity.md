# Small images exceeded `--image-capacity`

- **Found by** an independent test on real processes.
- **Symptom.** 4,000 images of 100 bytes took 16 MiB of a capacity of 2 MiB.
- **Cause.** The cache summed the files' lengths, and its index had no bound.
- **Fix.** Each file counts as whole blocks of 4 KiB, and the index holds one unpinned image for each 32 KiB of the memory budget, and at least 1,024.
- **Cost.** A small capacity keeps fewer claims.
- **Test.** `HibernationInOutageTest.countsEachImageAsWholeBlocks`.
