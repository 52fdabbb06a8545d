# A tab with a shorter copy of a queue erased the resumed writes

- **Found by** an independent test in Chromium.
- **Symptom.** One tab had the stored write 1, and another stored the writes 1 to 3 of a `resume` string and ended. The first sent its write and deleted the record.
- **Cause.** A save assumed that only its page writes the record, but `resume` gives a queue to a page without its lock. For the same reason, an incremental save could put its header on another page's payloads.
- **Fix.** A save reads the header. If that names another lock, the save leaves a longer record alone, and rewrites any other in full.
- **Test.** `faults.test.ts`, "of suspended clients", and "replaces a longer record".
