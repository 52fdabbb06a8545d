# The continuation of a read ran twice

- **Found by** an independent test of the fixes for continuations, by a model.
- **Symptom.** A GET collected three replies in a local list. On a node short of memory, 19 of 31 answers had status 200 and the last reply twice.
- **Cause.** A shortage in a read-only transaction kept the instance, and the same function ran again after the wait. Its captured variables are not rolled back.
- **Fix.** A continuation whose code has started never runs again. If it answers a GET, that request starts again, and each of its continuations first
  waits for the memory that was missing. Any other one may exceed its pool, and otherwise discards the instance, which restarts the reads that may share its variables.
- **Cost.** Such a GET repeats its calls and history reads. One whose `whenDone` keeps lacking memory gets `unavailable` after 17 attempts.
- **Test.** `ContinuationInputTest` and `ReadShortageTest`.
