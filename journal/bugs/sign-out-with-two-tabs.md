# A sign-out kept the mirror of another tab

**Found by** an independent test of the client libraries, by a model.

**Symptom.** Another tab closed its client during a save. After `OfflineStore.eraseMirrors`, an offline page still read the mirror.

**Cause.** The erasure waited only for this page's closed clients. The other tab's last save followed it, and stored all entries again.

**Fix.** The erasure stores a random id, and a store that was opened under another id saves no mirror. Waiting for the other tab
[could block](frozen-tab-blocks-sign-out.md).

**Cost.** One read for each save of mirrors. The database keeps the name of a principal that has signed out.

**Test.** `offline-store.test.ts`, "the last save of a running tab does not undo a sign-out".
