# An object got a second owner beside a stalled one

- **Found by** an independent audit of the tests. A test's set-up had been changed so that it passed.
- **Symptom.** The bucket lost a head and its witness, and the owner's loop stalled for 5 s. Another node created the name, and both confirmed writes until the first one's next checkpoint.
- **Cause.** The search for an owner skipped every member that was silent for 5 s, so that a cut-off node would not block creations.
- **Fix.** It skips a silent member only if its key in `permits/` shows that it has been withdrawn since its start. See [the decision](../decisions/silent-members-and-creation.md).
- **Cost.** No object can be created while a serving member is silent and not revoked: up to a revocation timeout if its follower has failed too, and throughout a partition without a majority.
- **Test.** `LostHeadTest.createsNoSecondOwnerBesideAStalledOne` and the same for an owner that has only read; `HeadWitnessTest.claimsNothingAfterAWithdrawalUntilItsPermitIsStored`.
