# A repeated deletion answered "does not exist"

- **Found by** an independent test, which repeated an operator's deletion after a crash of all nodes.
- **Symptom.** The command failed with `not_found`, and did not wait for the erasure. The object was deleted.
- **Cause.** The command read a live head and was routed. The earlier deletion stored its tombstone meanwhile, so the lookup found no object.
- **Fix.** After that answer the command reads the head again, and finishes the erasure of a tombstone.
- **Test.** `OverlappingDeletionTest`.
