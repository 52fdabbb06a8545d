# The whiteboard dropped a note whose token had expired

**Found by** an independent test of the client libraries, by a model.

**Symptom.** The token expired while a note was typed. Enter removed the text without a notice, and a new link did not restore it.

**Cause.** The editor deleted its draft after submitting it to a closed client, which queues nothing.

**Fix.** With a closed client the note stays open as a stored draft, and the status counts it as unsent.

**Test.** `signed-tokens.test.ts`, "the page keeps a note that is submitted with an expired token".
