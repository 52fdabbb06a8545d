# The released TypeScript library holds a resumed queue with large replies

**Found by** an independent test of the client libraries, by a model.

**Symptom.** Two clients in turn resumed 400 writes with replies of 60 kB. 245 were applied, and all were held as `unknown`.

**Cause.** The Retry at 8 MiB of replies shrinks the window. That library then confirms writes without `isShared`, so their outcomes are dropped.

**Fix.** Open; the current library applies all the writes. A node cannot keep more replies within its limit, and has no other answer
for that library: it reports a Confirm without the reply as a wrong result, and a Reject as `refused`, although the write was applied.

**Test.** `ReplyMemoryTest.continuesAQueueWithLargeRepliesThatTwoClientsResumeWithoutIsShared` is an expected failure.
