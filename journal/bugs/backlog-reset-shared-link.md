# One object's backlog closed other sockets on its link

- **Found by** a load test of the memory budget, by a model.
- **Symptom.** Changes and messages for a stalled gateway accumulated until the owner reset the link. That closed the plain sockets of unrelated objects.
- **Cause.** The reset, at 256 MiB or at 16 MiB on a node beyond its budget, was the only bound on their sum.
- **Fix.** From 224 MiB, or from 12 MiB on a stalled link under memory pressure, `LinkQuota` allows each socket and each object's feed 64 KiB until the gateway has caught up. Only the sockets that exceed it are detached: a `tenure.v1` socket resumes, and a plain one closes with 1012.
- **Cost.** Those sockets are detached sooner, also if the gateway would have recovered before the reset.
- **Open.** The link is still reset if its node exceeds the budget after the backlog has passed 16 MiB, or if about 500 sources use their quota. Written segments mix all sessions and cannot be dropped in part, so only a reset frees their memory.
- **Tests.** `SessionMemoryTest.keepsABystanderOpenWhileMessagesToAStalledGatewayAccumulate` and `detachesOnlyTheReadersOfAFeedThatFillsTheLink`; `keepsABystanderOpenOnAStalledLinkWhenTheOwnerExceedsItsBudget` is expected to fail.
