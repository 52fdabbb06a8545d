# Alarms that stayed due starved their object's requests

- **Found by** an independent test of the core, by a model.
- **Symptom.** With an `onAlarm` of 25 ms and another alarm always due, requests got `deadline_exceeded`, and `tenure delete` failed. It needed no fault.
- **Cause.** Each slow turn made `WakeUpTimer` enqueue another `AlarmWork`, and each of those fired up to 256 alarms ahead of the mailbox.
- **Fix.** An object queues one such item. Beyond its turn, a chain fires only the alarms that were due at its start, for at most 5 s. The next one starts behind the queued work.
  At first every chain ended with its turn. An independent test showed that 16 clients then starved the alarms: 28 of 422 fired in 15 s.
- **Cost.** A request can wait 5 s for a backlog of alarms, and then run between two that were due together.
- **Test.** `BlockingHandlerTest.runsFewSlowAlarmsBeforeEachRequest` and `firesAlarmsAsFastAsSlowRequestsSetThem`.
