# A long display name locked its user out

**Found by** an independent test of the pages in a browser, by a model.

**Symptom.** With a name of over 64 UTF-16 units, the board refused the connection.

**Cause.** The page passed the name unchanged.

**Fix.** It shortens the name with an ellipsis.

**Test.** `unsent-edits.test.ts`, "shortens a long display name, and reports an invalid board name".
