# Three open cases of recoveries and repairs

An independent test of the last fixes to the commands found them on real processes. None loses current state. No fix was tried, and they have no test yet.

| Trigger | Result | Cause |
|---|---|---|
| `restore-backup --replace` of 321 objects with uploads of 1 s, one of them with an alarm every 10 s | Exit code 1, and the others are unavailable until a second run | `RecoveryBatch.installObjects` pauses wake-ups once, and a pause expires after 5 minutes. |
| `repair --accept-loss` after one lost old chunk, with pins before it | The pinned states answer 404, and their pins remain. Before that repair existed, they stayed and every backup failed. | `ChainCopier.addPinnedSnapshots` keeps only a pin with a full snapshot at its position, and the refusal does not name the others. |
| A recovery from another cluster's backup exits with 1. The object then has 140 activations and a purge, and the command runs again after a new generation. | Exit code 0 names the new generation, which was not installed | `ObjectRecovery.compareInstalledHistory` takes an expired history for a match. |
