# HTTP requests that waited for an owner had no room for their copies

- **Found by** an independent audit of the journal, which listed it as [open](../decisions/copies-of-writes.md).
- **Symptom.** 45 requests of 2 MB waited at a gateway with 512 MiB while their owners were paused. When those resumed, `request` held 39% of the budget, of at most 25%.
- **Cause.** A request counted once while it waited. A link then copied all of them, and cannot refuse a copy.
- **Fix.** A body of over 64 KiB counts twice while no attempt is outstanding. The same case peaks at 24%. Admitting such requests only to half of the pool, as for sockets,
  was rejected: on a full node one large request already makes the pool half full, so an object without an owner would never get it.
- **Cost.** That case accepts 22 requests instead of 41. Repeatable requests that an owner had acknowledged before it died are still copied again together.
- **Test.** `InvocationRoutingTest.keepsLargeRequestsAndTheirLinkCopiesWithinThePoolOfInput`.
