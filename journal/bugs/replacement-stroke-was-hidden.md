# A replacement stroke was hidden under a note

- **Found by** an independent test of ["Send again"](whiteboard-resend-after-divergence.md), by a model. No release had the bug.
- **Symptom.** After a click before the board had loaded, the stroke lay below the note on which it had been drawn.
- **Cause.** Its stacking level followed only the shapes that the page had seen.
- **Fix.** It is also above the level of the lost stroke.
- **Test.** "stacks a replacement above its lost stroke after a reload" in `unsent-edits.test.ts`.
