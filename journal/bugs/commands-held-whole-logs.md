# Commands held whole logs in the heap

- **Found by** an independent test on real processes.
- **Symptom.** With a log larger than the heap, `inspect` of a small object and the import of one line ran out of memory. A busy fleet of 60 nodes needed about 25 GiB.
- **Cause.** `SegmentReader` kept every entry, and all logs were read at once.
- **Fix.** It reads eight logs at a time, and passes only the selected objects' records on. The search for an owner keeps two positions of each. Other readers keep the records in a temporary file, each with the address of its predecessor. Several passes by ranges of hashes were rejected, because each reads all logs again.
- **Cost.** A command that visits all objects needs temporary disk space for logs beyond 16 MiB, and about 100 bytes of heap for each object in them.
- **Test.** `LargeLogTest`, `FileSpoolTest`.
