# The whiteboard and the admin page hid their state

An independent test used both pages in a browser, under faults.

| Symptom | Cause | Fix |
|---|---|---|
| A vote that waited showed nothing, so people voted again. | Only shapes had a pending form. | The button counts the tab's pending votes. |
| The eraser voted. | The vote button came before every tool. The touch test asserted that, and now expects the note to be erased. | The eraser ignores the button. |
| Escape during a composition discarded the note. | Only Enter checked `isComposing`. | Both keys do, and also check the key code 229, which is all that Safari sets. |
| A board that could not open looked empty. | Nothing told an unloaded mirror from an empty one. | The page shows the last error until the board has loaded. |
| History that did not load said "Live". | The label changed only with the answer. | It says "Loading history" at once. |
| An idle object and a missing one looked alike. | The view asked only the nodes. | It also reads the head, for at most 1 s. |
| A token outside Latin-1 broke the form for good. | It was stored, and `fetch` then threw before any 401. | The form accepts only what a token can contain. |
| A node that died in an outage stayed "ready" for 10 s. | The nodes' answers waited 4 s for the bucket, and the page then waited 3 s more. | The nodes are asked after the bucket, and the page's interval includes the request. |

The tests are in `whiteboard-page.test.ts`, `whiteboard-touch.test.ts`, `admin-page.test.ts` and `FleetFreshnessTest`.
