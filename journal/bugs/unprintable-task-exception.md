# A task's exception halted every node, again after each restart

**Found** by an independent test of the object API, by a model. The `getMessage()` of the exception threw.

**Cause.** `TaskAttempt` called `toString()` inside its `catch`. The task is stored, so each next owner ran it.

**Fix.** It reads the text through `ApplicationException`. A stored task of this kind now fails like any other.

**Cost.** None.

**Test.** `EdgeValuePropertyTest.reportsATaskWhoseExceptionCannotBePrinted`.
