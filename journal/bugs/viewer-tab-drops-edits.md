# A viewer link destroyed stored edits

**Found by** an independent test of the client libraries, by a model.

**Symptom.** A user drew offline, closed the tab and opened a viewer link of the board. None of the 5 strokes survived.

**Cause.** The viewer's tab adopted the stored writes and sent them. The board rejected each, and a rejection is final.

**Fix.** A store that is opened with `adoptsWrites: false` adopts nothing. The whiteboard passes that for a viewer.

**Test.** `offline-store.test.ts`, "a client that may not write leaves stored writes to the next one".
