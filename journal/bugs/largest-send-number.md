# The largest Send number ended every node

**Found** by an independent test of the wire protocol, by a model. A client sent number 2^63 - 1 twice.

**Cause.** The next expected number overflowed. The resend looked like a gap, and encoding a Retry with a negative number threw on the shard. The gateway then resent to each next owner.

**Fix.** `SendWork` compares with the last number, and adds to it only when the Send is above it. An object that already stores the number answers the resend.

**Cost.** None.

**Test.** `EdgeValuePropertyTest`: `answersAResendOfTheLargestNumberFromTheStoredState` and `survivesEveryFieldOfEveryFrame`.
