# A node that could not finish its start blocked all creations

- **Found by** the simulation, in 2 of 700 seeds.
- **Symptom.** No object could be created while a new node could not list the bucket.
- **Cause.** Its permit and member key were stored, so peers waited for its answer. It withdrew, but only a serving incarnation resigned.
- **Fix.** Any incarnation with a lease and a permit resigns.
- **Cost.** None known.
- **Test.** `PartialFailureScenarioTest.nodeThatCannotListOnceItsMemberKeyIsStoredDelaysNoCreation`.
