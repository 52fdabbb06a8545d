# A head that was lost during a move gave two owners

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** The bucket lost the head of a transfer, and the notice to the target was late. A third node created an empty head, the
  target started from the notice, and both confirmed writes.
- **Cause.** Between the source's release and the notice, no node answered that it held the object.
- **Fix.** A target with a prepared offer answers that it does, and creates no head itself while it has the offer.
- **Cost.** If the notice is lost too, the object waits up to 20 s, until the offer expires.
- **Test.** `TransferScenarioTest.lostHeadOfATransferWaitsForTheNotice`.
