# A shorter stored copy made `resume` drop writes

- **Found by** an independent test in Chromium. Release 0.3.0 has it too.
- **Symptom.** A string of `suspend()` had three writes, and the store only the first, after a full quota or over 1 MiB at an unload. The next client sent one, and neither held nor listed the others.
- **Cause.** The client skipped a queue of the string if the store had supplied its client id.
- **Fix.** It adds the writes that the stored copy lacks. If either copy is held, the numbers may differ, so it compares payloads and holds the result.
- **Cost.** A string that is passed again brings back held writes that were decided meanwhile, as it does without a store.
- **Tests.** `offline-store.test.ts`, "all writes of a string whose stored copy" and "all held writes of a string".
