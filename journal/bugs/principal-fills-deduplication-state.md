# One principal could lock all others out of an object

**Found** by an independent test of the whiteboard's access rule, by a model. A viewer's refused requests with new idempotency keys filled the deduplication state, and editors then got `overloaded`.

**Cause.** The limit applied to the object as a whole, and the windows of known clients could grow beyond it.

**Fix.** `HostTableLimit` adds a reserve of a quarter of the limit, which only principals that hold less than the rest of it may use. A lower limit for each principal was rejected, because many applications have only one. A principal that is refused cannot grow its windows either: its clients get a Retry until they confirm their earlier Sends.

**Not fixable.** A party that can create many principals can still fill the reserve. Each first answer, also a refusal, has to be repeated for 24 hours, so no entry may be dropped. Bounded tables must then refuse some principal's first request, and the host cannot tell an editor's from that of one more such principal. Only the access rule can. `ObjectLimitTest.admitsOthersAfterManyPrincipalsHaveFilledTheDeduplicationState` is expected to fail.

**Cost.** The tables can reach 1.25 times `--max-object-state`. Above the limit, a principal's entries are scanned once in 10 s, or after the tables change by 1/256. Where the node's memory is the tighter bound, the largest principal is refused at four fifths of it.

**Test.** `ObjectLimitTest.admitsOthersAfterOnePrincipalHasFilledTheDeduplicationState`.

**Later.** No test of this entry is an expected failure any more.
