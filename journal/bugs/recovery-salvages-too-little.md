# A recovery kept too little as salvage

**Found by** an independent test. Each command exited with 0.

| Symptom | Cause | Fix |
|---|---|---|
| After `restore-backup OBJECT` and `salvage --apply`, the keys from the middle of a large restore were missing. | A chunk without a whole state was skipped, which was meant for imports. | A piece is kept if anything shows that its restore ended. `salvage --apply` refuses a restore that lacks a piece. |
| `--replace` destroyed a write that only a snapshot had after a lost chunk. | For an intact head, only the manifest's start was checked. | `ReplacedHistory` finds the last write of the readable state that salvage cannot keep, because its record is missing, erased or imported. Unless the backup has it, the command needs `--accept-loss`. |
| `--replace` from a standby cluster's backup salvaged nothing. | Positions were compared with the backup's end. | Each epoch of the replaced history is looked up in the backup. |

An `import` over a lost head had the second and the third bug too, by reading. It now looks the epochs up in the export, and refuses a later state that only a snapshot has.

Another independent test found three more. A delta snapshot behind a lost chunk did not count, because only the head refers to one. `import` over a lost head destroyed a later state that an import or a recovery had stored, because it looked only at snapshots.
It now uses the recovery's rule, except over an import that continued the same sequence. And the erasure limit of another cluster's backup, which covers every epoch before that
cluster for an object that was created there, erased the salvage that `--replace` had just stored. Such a run now needs `--accept-loss`. Keeping those writes would need a limit for each branch.

A third test found three remainders.

| Symptom | Cause | Fix |
|---|---|---|
| `--replace` dropped the write of a lost chunk that no snapshot followed, while the owner still served it. | Only snapshots counted as later states. | The last write of an intact head whose record is missing counts too, unless the backup has it. |
| A recovery or import over a lost head erased earlier salvage by another cluster's purge. | The check was skipped for a damaged head, and an import had none. | Both compare with the witness's limit. |
| An import over a lost head destroyed an edited import of the same export. | Only the sequence was compared. | The readable records must equal the file's. |

Both fixes at first needed the witness, and an intact, empty head skipped the check of the salvage.

- That check now always runs. Without a witness, the object's own erasures cannot be told from foreign ones, so salvage that they cover must be given up explicitly. An import lists the salvage once if a vacant name's export has a purge.
- A snapshot in the import's epoch now shows that it had finished, as a later write does. Without a head, a witness, a snapshot and a later chunk, the bucket equals that after an interrupted import. `repair` finds no state there either, and the next import replaces the chunks.

A later reading found that only a missing *next* piece was noticed, and a test confirmed it. No piece says that it is the first, so the record before each must now be in the salvage or the history.

**Wrong guess.** The first fix salvaged everything after the point where the histories diverge. That included the backup's own chunks, which are uploaded first.

**Cost.** `--replace` reads the object's blobs twice.

**Tests.** `ReplacedHistoryTest`, `SalvageEditTest.refusesARestoreThatLacksAPiece`.
