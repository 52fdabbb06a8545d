# The whiteboard showed stale and pending state as current

**Found by** an independent test of the pages in a browser, by a model.

**Symptom.** A pending note looked confirmed, a paused node's board stayed "Live" for 10 s, and an invalid board name left
"Connecting".

**Cause.** The pending style covered only strokes. The label ignored the connection, and a failed start did not set the status.

**Fix.** Pending notes are faint. The page queries a quiet board, and shows "Not live" while it is disconnected or an answer takes
over 2 s. A failed start shows "Disconnected".

**Cost.** One query every 2 s from each visible tab of a quiet board.

**Test.** `unsent-edits.test.ts`, "shows that the board is silent, and a pending note as faint" and "shortens a long display name,
and reports an invalid board name".
