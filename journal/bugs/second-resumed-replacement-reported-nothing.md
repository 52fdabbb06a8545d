# A second resumed replacement reported no loss

- **Symptom.** Two runs of `restore-backup --replace` on one object were each killed just after its head, and resumed. `losses` listed only the first loss.
- **Cause.** A resumed run no longer knows the epoch of the replaced writes, and stored its report under epoch 0, where the first report already was. It also took any report with the same surviving position for its own, so a second replacement from one backup was missed too.
- **Fix.** The key has the epoch below the installed one, which no other replacement shares. Only a report that is not older than the batch counts as the run's own.
- **Test.** `ReplacedHistoryTest.storesTheLossReportOfASecondResumedReplacement`, with and without a new backup.
- **Limit.** That comparison uses two commands' clocks. If the earlier one was ahead by more than the time between two killed replacements from one backup, they share one report, which names the same position.
