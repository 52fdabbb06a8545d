# A cut resolved a purged sender only if it was checked first

- **Found by** one failure of a test on a loaded machine.
- **Symptom.** `ErasureDuringCutTest.includesAnErasedTargetWhoseFirstMessageAPurgedSenderHasRemoved` left the deleted target at sequence 1.
- **Cause.** By reading, a sender that was idle when the cut began became known to `DeletedInboxes` only in its own check, which runs beside that of its target.
  The fallback for an unknown sender requires that a released target continues in a higher epoch. Nodes ensure that, and this test's records do not.
- **Fix.** The visit of an erased object makes its name known, before any check.
- **Cost.** One map entry for each such object.
- **Tests.** That test, unchanged. No test forces the order of the two checks.
