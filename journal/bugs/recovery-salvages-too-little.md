# A recovery keeps too little as salvage

**Found by** an independent test. All three are open, no fix was tried, and the causes are from reading.

| Trigger | Cause |
|---|---|
| Back up; write 12 keys of 500 kB, remove them and restore them; recover with `--replace` or after a lost head; apply the salvage. Six keys are missing. | `HistoryRemains.salvageWritesAfter` omits ranges with `wholeSequence() == 0`, which includes chunks of partial restore records. `SalvageEdit.findGap` ignores gaps inside an epoch. |
| Lose a chunk after the backup, beside a later snapshot, and run `--replace`. | For an intact head, `HeadInstaller.findLaterSnapshot` checks only the manifest's start. |
| Replace an object from the backup of a standby cluster with a later epoch. | Positions are compared with the backup's end, without a check that the backup contains them. |
