# `onDeactivate` saw a part of a copy

- **Found by** an independent test of the core, by a model.
- **Symptom.** An object stopped between two pieces of a `copyFrom`, and `onDeactivate` read keys of a copy that never committed.
- **Cause.** It ran on a private copy of the raw state.
- **Fix.** The partial copy is first rolled back in that private state.
- **Test.** `PendingOperationTest.deactivationSeesNoPartOfACopy`.
