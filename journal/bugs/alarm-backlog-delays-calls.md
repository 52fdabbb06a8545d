# A request with several calls times out during a backlog of alarms

- **Found by** an independent test of [the bound on due alarms](due-alarms-starved-requests.md), by a model.
- **Symptom.** With 5,000 due alarms of 25 ms, a request that made two calls in sequence got `deadline_exceeded`.
- **Cause.** A wake-up call started a second chain of 5 s beside the queued one, and each continuation waited for both.
- **Fix.** The chain of a wake-up call ends with its turn.
- **Open.** Each continuation still waits for the running chain and the queued one. Two calls in sequence passed in one run on processes and timed out in another. Chains of one turn were tried first, and starved the alarms.
- **Tests.** `BlockingHandlerTest.answersARequestWithFourCallsDuringABacklogOfAlarms`. The case with eight calls is expected to fail.
