# "Send again" dropped held points after a divergence

- **Found by** a reading of the whiteboard page, by a model.
- **Symptom.** The board had lost the confirmed start of a stroke. After "Send again", the held rest was missing, and the status said that all edits were confirmed.
- **Cause.** The board rejects an extension of a missing shape as `not_found`, which the page took for an erasure.
- **Fix.** Points that a divergence has held, and that are rejected in this way, become a new stroke, unless a held edit erases theirs.
- **Cost.** They also return if someone else has erased the stroke. After a reload they have the default color and width, which only the lost write had.
  A page that ends between the click and the answers leaves plain extensions, which are dropped as before:
  the stored write does not show that a divergence had held it. "keeps the resent points of a lost stroke" is expected to fail.
- **Test.** `unsent-edits.test.ts`, "resends the held points of a stroke whose start the board has lost", with an injected Diverged frame.
