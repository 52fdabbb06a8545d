# The memory of logs

## Problem

A node limited its own log by its heap, but four other uses had no bound:

1. A follower held whatever its owners sent. An owner may have a larger heap, and a follower any number of owners.
2. A copy of a dead log stayed whole while its recovery waited.
3. A node without a copy loaded a closed log whole, and after the loss of many disks every such log.
4. A restart kept every journal file in memory, also up to 16 obsolete ones that wait for reuse.

## Options

- **Read tails from the journal on demand.** Not built. An object's records are spread over all frames, so a
  failover would read the whole journal, and a failed disk could no longer answer a seal. It also leaves case 3.
- **Keep logs in memory while they fit, and fall back to segments.** Chosen.

## Design

- Each acknowledgement states the follower's share of twice its own log limit. The owner checkpoints toward half
  of the smallest share, and refuses writes while the entries that its lease does not list as uploaded exceed it.
- Above three times its log limit, a node discards the entries of other logs that their leases list as uploaded.
  The copy keeps its vote, and is then like that of a follower that joined above the floor. The end that the owner
  reports with its appends is newer, but a copy that was cut there could not vote after a restart.
- A scan of segments groups records by object, and drops the objects with the highest hashes when it exceeds half
  the log limit. The next scan starts there. Two scans run at once, and earlier results are dropped to make room.
- Each journal file states how far every copy is trimmed, and files are read newest first.

## Measurements

From `LogMemoryScenarioTest`, with and without each part:

| | Without | With |
|---|---|---|
| A follower with a log limit of 8 KiB, in a bucket outage | 117 kB | under 25 kB |
| Entries after a restart, with files of 256 KiB | 527 kB | under 410 kB |

The cost is time: a log of n times the partition size takes n scans or more. One object's tail had to fit,
until [tails were streamed](memory-by-construction.md).
