# A frozen tab blocks a sign-out (partly fixed)

**Found by** a reading of an unreleased change, by a model.

**Symptom.** In the simulated browser, `OfflineStore.eraseMirrors` neither returned nor erased while another tab was frozen.

**Cause.** It waited for a Web Lock that a closed client held until its last save.

**Fix.** The lock is gone. [The erasure leaves an id](sign-out-with-two-tabs.md) that later saves check.

**Still open.** An independent test of the clients, by a model, froze a tab in Chromium before its last save had committed. `eraseMirrors`
in another tab took 59 s instead of 44 ms. A save's transaction covers all tables and awaits its own requests, so it commits only while
its page runs, and another page cannot abort it. A fix needs saves that issue all requests at once and call `commit()`, but a save
compares the stored positions first. That was not built: it needs a version
key that every writer of a mirror checks, which tabs with earlier libraries do not, and reads block the erasure in the same way.
Resolving after a timeout was rejected, because it reports an erasure that has not happened.

**A tab that ended during that wait** erased nothing. The call now records the sign-out in `localStorage` first. Every `open` and save completes
a recorded sign-out, and `open` loads no mirror while that fails. Each save lists the keys of `localStorage` for that.

**Test.** `offline-store.test.ts`, "the last save of a frozen tab does not undo a sign-out", whose frozen tab still commits.
"completes the sign-out of a closed tab" covers the record.
"a sign-out does not wait for the transaction of a frozen tab" is expected to fail.
