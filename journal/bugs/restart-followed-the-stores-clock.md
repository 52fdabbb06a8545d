# After a restart of all nodes, objects briefly ran with the store's wrong clock

- **Found by** an independent test on real processes, in 3 of 28 restarts.
- **Symptom.** The store's clock was two days ahead. Alarms for tomorrow fired right after the recovery.
- **Cause.** A node without a peer's vote follows the store. It asked its peers once a second, and the second node completed the recovery in less.
- **Fix.** While only the store contradicts it, a node asks every 10 ms, on the connection that the recovery needs too.
  Using the earlier of the two clocks meanwhile was rejected: an alarm that is set with a slow clock fires early too.
- **What remains.** It is a race that the vote leads by several bucket writes, not an order. A node that runs alone follows the store, as before.
- **Cost.** A dial every 10 ms to each of up to four dead members, while the clocks conflict.
- **Test.** `ClockSurveyTest`.
