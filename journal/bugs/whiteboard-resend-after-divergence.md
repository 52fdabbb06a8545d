# "Send again" dropped held points after a divergence

- **Found by** a reading of the whiteboard page, by a model.
- **Symptom.** The board had lost the confirmed start of a stroke. After "Send again", the held rest was missing, and the status said that all edits were confirmed.
- **Cause.** The board rejects an extension of a missing shape as `not_found`, which the page took for an erasure.
- **Fix.** Points that a divergence has held become a new stroke if theirs is missing, unless a held edit puts or erases it.
  The board decides that: the click queues a `replaceMissingShape` command ahead of the resent writes, and it is stored with them.
  The first fix added the stroke after the rejections, so a page that ended before the answers still dropped the points.
  The stroke has a new id, because a salvage of the lost start would overwrite one with the old id.
- **Cost.** The points are sent twice, and also return if someone else has erased the stroke. After a reload before the click they have the default
  color and width, which only the lost write had. During a deploy, an earlier version of the board refuses the command; the page reports that, and the points are dropped.
- **Test.** `unsent-edits.test.ts`, "resends the held points of a stroke whose start the board has lost" and "keeps the resent points of a lost stroke
  if the page ends before the answers", with an injected Diverged frame; `BoardTest.replacesOnlyAMissingShape`.
