# The whiteboard dropped an eraser drag that outlasted its token

- **Found by** an independent test of the whiteboard, by a model.
- **Symptom.** The token expired while shapes were marked. Nothing was stored, and the shapes were back with a new token.
- **Cause.** The eraser skipped a shape that was not in the mirror, which a refusal or a divergence empties.
- **Tried and undone.** It skipped only a shape that this tab was erasing. Another independent test, by a model, found two regressions.
  A drag that began on a note found no stroke in the emptied mirror, and so deleted the confirmed note, which is worse than a dropped drag.
  Each stored deletion also had its own client id and socket: 100 strokes took 103 sockets and 10 s.
- **Fix.** Only a synced mirror shows that a shape is erased. A gesture's commands are stored in one queue. A drag during which the board was cleared erases no note.
- **Cost.** The user must repeat such a drag if it was meant for a note.
- **Tests.** `signed-tokens.test.ts`: "the page keeps an eraser drag during which its token is refused", which also counts the client ids,
  and "the page keeps the note under a stroke that a refusal hides from the eraser".
