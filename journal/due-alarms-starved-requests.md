# Alarms that stayed due starved their object's requests

- **Found by** an independent test of the core, by a model.
- **Symptom.** With an `onAlarm` of 25 ms and another alarm always due, requests got `deadline_exceeded`, and `tenure delete` failed. It needed no fault.
- **Cause.** Each slow turn made `WakeUpTimer` enqueue another `AlarmWork`, and each of those fired up to 256 alarms ahead of the mailbox.
- **Fix.** An object queues one such item. A chain of alarms ends with its turn, and the next one starts behind the queued work.
- **Cost.** A request can run between two slow alarms that were due together.
- **Test.** `BlockingHandlerTest.runsFewSlowAlarmsBeforeEachRequest`.
