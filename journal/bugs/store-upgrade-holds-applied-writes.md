# Applied writes were held as refused after the browser store's upgrade

**Found by** an independent test of the client libraries, by a model.

**Symptom.** A tab with the version 1 store sent 5,000 writes after another tab had upgraded the database. The new tab then held
all of them, 904 as never sent.

**Cause.** After the upgrade the earlier library continues to send, and cannot update its stored copy.

**Fix.** The upgrade marks every stored queue as sent, and such a queue is resumed as shared. Writes whose outcomes are gone fail
as `unknown`, and are not offered again.

**Cost.** A version 1 write that is held is always `unknown`. One that is still unsent 12 hours after the upgrade is held.

**Test.** `offline-store.test.ts` in `tools/e2e`, "opens the database of version 1 whole".
