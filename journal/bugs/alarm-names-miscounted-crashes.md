# An alarm's name miscounted the crashes of its continuations

- **Found by** an independent test of the quarantine, by a model.
- **Symptom.** Six kills during the continuations of 700 alarms quarantined a healthy object. A crashing continuation was never quarantined if its alarm had a new name each time, or if it followed a task's result.
- **Cause.** The name replaced the fingerprint that all alarms' continuations shared, and counted in a batch of any size. The continuations of all task results had one fingerprint.
- **Fix.** The shared fingerprint counts again. The names of alarms and tasks are [senders](harmless-work-cleared-crash-counts.md), which count only in a batch of their own.
- **Test.** The tests of continuations in `CrashOriginTest`.
