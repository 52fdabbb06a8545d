# Large answers reset the link of other clients

- **Found by** a load test of the memory budget, by a model.
- **Symptom.** A link whose backlog exceeded its bound was reset, which closed plain sockets and gave unrelated requests `outcome_unknown`.
- **Cause.** An owner bounded the output of each session on a link, but not their sum.
- **Fix.** Transfers pause while a link holds over two windows. A large answer becomes a retryable `overloaded` while it holds over 32 MiB, or over two windows if memory is short. Changes and broadcasts cannot wait for one gateway, so they have [a quota](backlog-reset-shared-link.md).
- **Cost.** Clients repeat those Queries.
- **Tests.** `SessionMemoryTest.refusesLargeAnswersInsteadOfOverflowingTheLink`.
