# Five faults of the whiteboard and admin pages

**Found by** an independent test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| Ctrl+Z during a stroke deleted the previous stroke for good | The stroke was recorded at its end, which cleared the redo steps | Undo and redo do nothing during a stroke |
| Ctrl+Z did nothing on a Cyrillic layout | Only the character was compared | A non-Latin character uses the key's code |
| A note near the right edge was saved off screen | Only its input was moved into the window | The note starts where its input is |
| Each step of the history slider took 10 s beside a paused node | Every read started at the first URL | It starts at the node that answered last, so only one step waits |
| The admin page never advised starting a killed node | The text covered only nodes that run | It does now |

**Test.** `whiteboard-touch.test.ts` and `whiteboard-page.test.ts` have the first four.
