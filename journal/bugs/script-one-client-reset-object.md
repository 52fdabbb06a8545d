# One client reset a script for all others

**Found by** an independent test.

**Symptom.** Large pipelined replies, a large keyed response, a long error, overlapping prefixes or many downloads closed every plain socket.

**Cause.** The node refused a commit that the worker had applied, and failed an instance whose commits queued up.

**Fix.** The worker checks prefixes, output and the state's size, sends a large response apart from its writes, and has a window of commits. The node sends only writes whose replies fit. If it still refuses one event's commit, an idle instance's hibernating sockets stay open.

**Cost.** One client has about 95 writes in a worker at a time, instead of 256. A response that is too large fails with its writes applied.

**Test.** `transactions.test.ts`, "the instance outlasts" and "outlasts another client's"; `instance.test.ts`.

**Open.** A transaction with too many SQL pages still resets the object, because SQLite shows the changed bytes only when it commits, after the application has seen its statements succeed. Two earlier checks were rejected by reading.
Counting dirty pages would refuse an update of a few bytes in many pages, which works now. `max_page_count` sees only growth, and its error can roll back the whole transaction, which is a reset again.
