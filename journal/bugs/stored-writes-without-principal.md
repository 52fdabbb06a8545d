# Stored writes of a client that never connected were sent as another user

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A client with another `principal` option on the same store sent them as its own user.
- **Cause.** A header had only the principal of the first Welcome.
- **Fix.** It also has the configured principal. An adopter that is configured differently binds the queue to that one, and so holds it with `principal_changed`.
- **Rejected.** Storing the configured principal as the bound one: an object without access control admits the same user as `anonymous`, who would then hold their own writes.
- **Cost.** None in the database's version. Headers of earlier libraries lack the field and are adopted as before, because nothing identifies their author.
- **Tests.** `offline-store.test.ts`, the two with "client that never connected".
