# Discarded edits returned on plain HTTP

- **Found by** a reading of the whiteboard page, by a model.
- **Symptom.** The token expired during a stroke. "Discard" hid the held edits, and the next page offered them again.
- **Cause.** Storing the rest of the gesture suspends the client into `localStorage`. The button removed only the copy in memory.
- **Fix.** A suspended client refuses with the notice that [a closed client with a store](discard-after-close.md) gives. Another tab may have taken its edits already.
- **Cost.** The user discards them in the next page.
- **Test.** `signed-tokens.test.ts`, "the page refuses to discard the edits that it has passed to the next page on plain HTTP".
