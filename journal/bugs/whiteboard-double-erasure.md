# Erasing a stroke twice deleted the note under it

**Found by** an independent test of the pages in a browser, by a model.

**Symptom.** A double click with the eraser, or two people erasing one stroke, also deleted the note.

**Cause.** The stroke was gone at the second press, which therefore hit the note.

**Fix.** A removed stroke stays in the hit test for 2 s.

**Test.** `unsent-edits.test.ts`, "keeps the note under a stroke that is erased twice".
