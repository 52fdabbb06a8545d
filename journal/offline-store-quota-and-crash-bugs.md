# Offline store bugs with a full quota, a browser crash or a late deletion (open)

**Found by** an independent test of the offline store in Chromium, by a model. None has a fix or an automated test yet.

| Symptom | Cause |
|---|---|
| With a full quota, `discardUnsentWrites` resolved, and all 15 writes were applied. | The closed store still holds its lock. |
| With a full quota, a reload lost 18 unsaved writes of 30. | Only a client that is created after the close adopts from memory. |
| With one held write, the quota stayed full. | By reading, the deletions share a transaction with a put. |
| With a full quota, two closed clients' writes changed their order. | A queue without a stored header does not count as pending. |
