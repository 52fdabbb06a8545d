# One set of rules for applying salvage

## Problem

An object's `onSalvage` and `salvage --apply` each had their own test for "is in the history", their own surviving position, history scan and
reasons to keep a write. They disagreed: by reading, a handler could repeat an alarm's run after a retention, which the command refused. Two
kinds of write had no command that applied them. An import marked only the salvage that existed at that time.

## Decision

`LostWrites`, `ChangeScan` and `SalvageReplay.findObstacles` now serve both. Two executors remain. One executor was rejected: a delivery runs a
handler in a running object, and the command must be atomic at any size, which needs the object's release.

A write that cannot be told from a repeat stays `KEPT`. No further inference is added; the operator names it with `--position`. A forced
alarm run keeps a present alarm of that name, which must be a later one. A forced task result removes no outbox entry, because removing the
wrong one would lose a task.

## Imports

An import stores the export's epoch table in a system key, and the marks are derived from it on each use.

| Other place | Why not |
|---|---|
| The manifest's epoch table | It also judges client positions and images, and an export may have been edited. |
| A record of its own at the import's end | It changes the position of every import, and the scan needs it before the import's other records. |

## Memory

The edit reserved 384 bytes for each operation. Retained heap for 200,000 operations, beyond three encoded copies and 1,024 bytes for each
record, with the new conflict index (serial collector, compressed references):

| Operations | Bytes each |
|---|---|
| Puts or appends that repeat 200 keys | 76 to 102 |
| Deletes, appends and puts of distinct keys | 109, 120 and 160 |
| Distinct ranges and alarms | 185 and 285 |

The charge is now 128 bytes, and 256 more for each distinct key or other operation. The first measurement gave negative sizes, because the
collector leaves dead objects in place unless `MarkSweepDeadRatio` is 0. Salvage that still exceeds the heap is applied in parts: a write
outside `--position` is loaded without its operations.
