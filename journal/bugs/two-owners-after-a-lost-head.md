# An object had two owners after the bucket lost its head

- **Found by** a review of the promises, by a model, and then shown on real processes.
- **Symptom.** With a broken link, or an owner that paused for 400 ms, another node created a head. Both confirmed writes,
  and 11 of 21 were lost.
- **Cause.** A node that found no head took 100 ms of silence for "no owner". It could not wait longer, because every new
  object takes that path, also beside a failed node.
- **Fix.** A witness under `witnesses/` tells a lost or rolled-back head from a new object. Only such an object waits until
  every member has answered, through a third node if necessary. A node that is loading or releasing it now counts as its owner.
- **What remains.** If the witness is lost too, or is not written yet, the bucket looks as for a new object, and waiting would
  stop all creations beside an isolated node. The first owner then reports and salvages its writes.
- **Cost.** One GET beside each read of a head by an activation. In the background, one GET and one PUT for each claim, and
  for each head with new writes.
- **Test.** `HeadWitnessTest`, whose `waitsForASlowOwnerWhoseWitnessIsLostToo` is an expected failure.

**Later.** No test of this entry is an expected failure any more.
