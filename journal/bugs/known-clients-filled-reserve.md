# The known clients of one principal filled the reserve

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A principal that had filled the deduplication state got a reply of 64 KiB on each of its 20 clients. All others then got `overloaded`.
- **Cause.** A known client could always store one outcome of any size.
- **Fix.** Once half of the reserve is used, the outcome of a principal that is not admitted may be no larger than those it replaces. Otherwise its transaction is rolled back, nothing is stored, and the socket closes with `overloaded`.
- **Cost.** Such a message holds up its client until entries expire.
- **Test.** `ObjectLimitTest.admitsOthersAfterTheKnownClientsOfOnePrincipalGetLargeReplies`.
