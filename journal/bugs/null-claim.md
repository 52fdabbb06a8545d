# A null claim ended each node that forwarded the request

**Found** by an independent test of the object API, by a model. A rule copied an absent header into a claim.

**Cause.** `Principal` accepted the null, and the link's encoder threw on the shard.

**Fix.** The constructor refuses it, and names the claim.

**Cost.** None.

**Test.** `EdgeValuePropertyTest.carriesEveryPrincipalAndResponseThatCanBeConstructed`.
