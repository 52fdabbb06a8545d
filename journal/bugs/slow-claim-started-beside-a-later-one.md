# A slow claim started beside the claim of an earlier head

- **Found by** giving `succession.pml` revisions, transfers and deferred witnesses, and then confirmed in the simulation.
- **Symptom.** A claim's witness was slow. The bucket rolled the head back by two revisions, and a node with a slower clock claimed it. Both epochs started, and a confirmed write was lost.
- **Cause.** The witness refused a higher epoch only if its revision was not higher too. `witness.pml` counted only claims as revisions, which made that look sufficient.
- **Fix.** A witness also refuses a head if its own epoch lies between that head's and the replaced one's. That applies to a transfer's target and sender too. A node that confirms another's head reads it again first.
- **Also found.** The sender of an idle object's transfer let its floor pass the stop record during the delay of its witness, against R23.
- **Cost.** One more read of the head when the witness lags.
- **Tests.** `HeadWitnessTest.startsNoClaimBesideThatOfAnEarlierHead`, `InheritanceTest.keepsTheStopRecordOfATransferUntilItsWitness`, and five mutations of `succession.pml`, which now has 23 million states.
