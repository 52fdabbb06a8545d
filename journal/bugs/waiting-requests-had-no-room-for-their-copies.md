# HTTP requests that waited for an owner had no room for their copies

- **Found by** an independent audit of the journal, which listed it as [open](../decisions/copies-of-writes.md).
- **Symptom.** 45 requests of 2 MB waited at a gateway with 512 MiB while their owners were paused. When those resumed, `request` held 39% of the budget, of at most 25%.
- **Cause.** A request counted once while it waited. A link then copied all of them, and cannot refuse a copy.
- **Fix.** For the admission of further large input, a body of over 64 KiB counts twice while no attempt is outstanding. Admitting such requests only to half of the pool, as for sockets,
  was rejected: on a full node one large request already makes the pool half full, so an object without an owner would never get it.
- **The first fix reserved the copy.** An independent test showed that 18 uploads of 2 MB then kept an object of 160 MB from loading on a heap of 512 MiB, for as long as they were retried.
  Reserving only for a remote owner was rejected, because a request that waits for a local lookup may be forwarded too.
- **Cost.** The first case accepts about half as many requests. Other work can take the memory of an expected copy. Repeatable requests that an owner had acknowledged before it died are still copied again together.
- **Tests.** `keepsLargeRequestsAndTheirLinkCopiesWithinThePoolOfInput` and `leavesTheMemoryOfCopiesToTheLoadThatRequestsWaitFor` of `InvocationRoutingTest`.
