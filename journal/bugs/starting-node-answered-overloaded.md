# A starting node answered `overloaded`

- **Found by** `MemoryStressTest` in CI, which accepts no `overloaded` for a stroke. The report had lost the answer's text, so the memory budget was the
  first suspect: the load of a small object, its growth, and untracked memory. A copy of the test with 18 small objects and a kill in every round printed the answer.
- **Symptom.** Between opening its port and joining the cluster, a node answered HTTP requests and plain WebSockets with
  `overloaded`, "not ready: the node is starting". The HTTP reference says `unavailable`. A stroke had to reach the restarting node in that moment.
- **Cause.** `RequestRejectedException(HostError)` replaced its error's code with `overloaded`. That suited its callers until `aa3770ea` opened the port early and passed it another code.
- **Fix.** The exception keeps the error that it is given. The stress test's first line names the answer.
- **Test.** `StartingNodeTest.answersARequestAsUnavailable`.
