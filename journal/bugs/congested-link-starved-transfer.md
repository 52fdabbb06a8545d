# A congested link starved a socket's first sync

- **Found by** a review of unreleased changes, by a model. It was reproduced with routers on a simulated network, not with processes.
- **Symptom.** A transfer got no piece for as long as other sockets kept over 8 MiB on the link to its gateway. The socket's confirmations wait behind it.
- **Cause.** Every transfer paused during congestion, other output did not, and free room went to whoever asked first.
- **Fix.** `TransferAdmission` gives waiting transfers 2 MiB for each backlog that the gateway acknowledges, in the order in which they began to wait.
- **Cost.** A congested link holds up to 2 MiB and one piece more.
- **Test.** `SessionMemoryTest.admitsEachWaitingTransferWhileOtherOutputKeepsTheLinkCongested`.
