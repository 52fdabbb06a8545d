# A drainer whose requests failed kept reporting progress

- **Found by** reading the code.
- **Symptom.** One real node's requests for `heads/` got 503 while clients asked it for new objects. It was the drainer of a log, which was not drained after 170 s, although the other nodes could have.
- **Cause.** A drain on a congested node counted as advancing without a limit, so no standby started. The first 503 of each lookup counts as throttling, and so as congestion.
- **Fix.** Congestion extends the timeout since the last step to two revocation timeouts, 76 s, as it extends that of a recovery.
- **Cost.** A standby repeats a drain that congestion has kept from finishing any object for that long.
- **Test.** `TailServerScenarioTest.aStandbyReplacesACongestedDrainerWhoseHeadsFail`.
