# Counting crashes of requests that differ in each attempt

- **Problem.** A quarantine needed three crashes during equal work. A call with the time in its payload, or a request with a new token, ended nodes without a bound. Two tests showed it.
- **Difficulty.** The next owner knows only that the object was in a batch. A busy, healthy object nearly always is, and [counting by caller](../bugs/crashing-caller-quarantined-its-callees.md) had quarantined 20 of them.
- **Decision.** Count consecutive crashes during any request or call of the object, and make a coincidence rare:
  - A crash while the object ran no request ends the count.
  - From the second crash, each such batch waits a random time of up to 1 s, and then 1.5 s. The fourth crash quarantines.
  - The mark ends in the turn of the handler, before its reply leaves. A caller that crashes on the reply is then not counted for the callee.

By calculation, a saturated object whose handler and commit take 5 ms meets both further crashes with a probability of about 1 in 15,000. With handlers that block for 100 ms it is 1 in 50.

| Rejected, not built | Why |
|---|---|
| Run suspect batches one at a time on each node | It separates two objects, but not one busy object from a failing machine, and needs a lock across shards. |
| Store the interrupted request, and run it again | It crashes further nodes on purpose, and runs work that its sender has given up. |

**Cost.** One more record for each batch with a request during a probation, and the delays, for a minute, for an object that was in a request at two crashes in a row.
