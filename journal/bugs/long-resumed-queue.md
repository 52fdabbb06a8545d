# A long queue failed when a second client resumed it

**Found by** an independent test of the client libraries, by a model.

**Symptom.** One client ended after 2,000 of 12,000 resumed writes. A second resumed the same string: half were applied, and all
failed with `deduplication_expired`.

**Cause.** A Send must confirm all but the last 4,096 writes, and the object dropped their outcomes. The second client's first
Send then closed its socket.

**Fix.** Resumed Sends carry `isShared`, for which the object keeps confirmed outcomes too, up to the limit of 8 MiB. Beyond that,
only the writes whose answers the other client received fail, as `unknown`, and the rest continue. After a repeated Retry the
client confirms what it has received, so large replies do not stall it.

**Cost.** An object keeps up to 8 MiB of outcomes for a resumed queue until it forgets the client. Earlier nodes ignore the field.

**Test.** `SharedSendTest`; `client.test.ts`, "continues a resumed queue past a dropped outcome, and past a full reply window".
