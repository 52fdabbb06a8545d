# A note's text was cut or dropped

**Found by** an independent test of the pages in a browser, by a model.

**Symptom.** A pasted note was cut at 280 units, even inside an emoji. A reload lost the note that was being typed.

**Cause.** The input had a `maxlength` that the board does not need, and its text was stored nowhere.

**Fix.** The limit is gone. A draft is in the session storage, shows in the status, and makes the browser ask before the tab
closes.

**Test.** `unsent-edits.test.ts`, "keeps a long note whole, also across a reload while it is typed".
