# The whiteboard's eraser missed a curve, and deleted the note under it

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A click on the tip of a quickly drawn check mark kept the stroke and erased the note.
- **Cause.** The page drew quadratic curves, but the hit test measured the distance to the straight segments between the points.
- **Fix.** Both use the curves of `stroke-curve.ts`. The hit test flattens them when a point first falls within the stroke's bounds.
- **Test.** `whiteboard-page.test.ts`, "erases a stroke where its curve is drawn, and keeps the note under it".
