# A long mailbox starved the alarms that its writes set

- **Found by** an independent test of [the bound on due alarms](due-alarms-starved-requests.md), by a model. No release had the bug.
- **Symptom.** With 1,024 writes in flight that each set an alarm, a third of the alarms fired, up to 14 s late.
- **Cause.** One chain of at most 256 alarms ran for each pass through the mailbox.
- **Fix.** A chain may fire as many more alarms as other work has added since the last chain. Its bound of 5 s stays.
  A first version added 16 for each queued item. An independent test showed that writes without alarms then took five times as long beside a backlog.
  A second version also counted an alarm that was only postponed, with a similar effect.
- **Test.** `BlockingHandlerTest.firesOver256AlarmsInOnePassThroughTheMailbox` and `doesNotLengthenAChainForRequestsThatAddNoAlarm`.
