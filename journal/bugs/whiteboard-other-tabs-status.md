# "All edits confirmed" while another tab had unsent ones

**Found by** an independent test of the pages in a browser, by a model.

**Symptom.** The second of two tabs showed that text while 14 edits were unsent.

**Cause.** The status counted only its own client.

**Fix.** It counts the edits that other tabs have had in the store for 3 s. A page cannot read another origin's store, so the text
now names its scope: "This tab's edits confirmed".

**Test.** `unsent-edits.test.ts`, "counts another tab's unsent edits in the status".
