# The metrics token read object names

- **Found by** an independent test, by a model.
- **Symptom.** `/api/node` named the objects that a schema rollback had refused, and the token could call `/api/zones`, which reads the bucket.
- **Cause.** A new field was missing from the list of hidden ones, and the new path had the wrong level.
- **Fix.** Both are corrected. A test lists every text field that the token sees, so a new one fails it until it is classified.
- **Cost.** `tenure wait` needs the admin token for a node with a zone.
- **Tests.** `NodeStatusTest`, `admin-page.test.ts`.
