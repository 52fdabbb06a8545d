# Closing a tab on plain HTTP lost its edits

**Found by** a reading of the code and the docs, by a model.

**Symptom.** Without HTTPS, the whiteboard's unconfirmed edits survived only a reload.

**Cause.** The page put `suspend()` into the session storage, which ends with the tab.

**Fix.** Each tab saves its string in the local storage, and the board's next page resumes all of them. A crash still loses them:
the offline store needs Web Locks, which plain HTTP lacks.

**Test.** `unsent-edits.test.ts`, "sends the edits of two closed tabs on plain HTTP".
