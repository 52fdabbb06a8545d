# A resumed connection was fenced for its earlier end

- **Found by** a review of the code, by a model, and then shown in the simulation.
- **Symptom.** A replaced connection resumed, its object hibernated, and a handler listed the connections. After a failover, the socket had to connect again.
- **Cause.** A resumption removed the connection from the list of ended ones only in the runtime. A rebuilt runtime had the earlier list.
- **Fix.** A resumption leaves the list alone, and a lookup skips the connections that are attached. The entry thus also still covers a second socket of that connection.
- **Cost.** One pass over the connections in a lookup, while an ended connection has no fence.
- **Test.** `ResumptionTest.doesNotFenceAResumedConnectionForItsEarlierEnd`.
