# A clock jump made a memory shortage final

- **Found by** a reading of the code, by a model.
- **Symptom.** A write got the final `limit_exceeded` instead of `overloaded` at the start of a shortage.
- **Cause.** The 15 s of a shortage were measured on the wall clock.
- **Fix.** They are measured on the monotonic clock.
- **Cost.** None.
- **Test.** `MemoryShortageTest.doesNotCountClockJumpsTowardAFinalRefusal`.
