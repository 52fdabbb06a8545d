# Postponed tasks kept a new task from starting

- **Found by** an independent test of unreleased changes, by a model.
- **Symptom.** Five crashes postponed 16 tasks of one object. Its next task had not run after 60 s.
- **Cause.** A postponed task kept one of its object's 16 slots.
- **Fix.** It releases the slot, and queues again when the postponement ends.
- **Cost.** It may then wait for a slot. If the probation ends meanwhile, its next attempt is not counted.
- **Test.** `QuarantineScopeTest.startsANewTaskWhileSixteenOthersArePostponed`.
