# Delta snapshots and streaming loads

## Problem

A snapshot is due after a number of chunks, however small they are, and each one uploaded the whole state. A
20 MB board that gets 32 KiB of edits for each checkpoint uploaded 50 bytes of snapshots for each byte of records.

A load held all records and the state at once, an image was one array in three copies, and a restore held every
changed value twice more.

## Options

- **Parts by key range, shared between snapshots.** Not built. Shape ids are random, so a few dozen edits touch
  every part of 2 MiB.
- **Layers by age.** Each entry has the position of its last change, so a delta is the entries after the parent's
  sequence. Only deletions need bookkeeping: each tree has a log of them, of at most 1/32 of its size and 1 MiB.
  Images and handovers carry it. If it has overflowed, the delta replaces that tree.

A permanent snapshot is always a full one. Otherwise retention could not remove deleted values, and collection
would need reference counts. It is now made only if a cut there would free at least half the state's size, so a
board that only grows uploads each entry once.

## Measurements

`HistoryPropertiesTest` makes 120 checkpoints of about 20 random changes each on a state of 1 MB, with a snapshot
due at every third. The counts are deterministic.

| | Snapshot bytes uploaded |
|---|---|
| Full snapshots | 9,135,460 |
| Up to 32 layers | 277,292 |

The cost: a load reads up to 32 layers in parallel, and up to 1.5 times the state.

## Streaming

Inputs are fetched and decompressed in parallel, applied in order, and dropped. Decoding parts in parallel into
separate pages was not built: one thread decodes 50 MB in about 50 ms, beside the downloads.

Three nodes with 1 GiB heaps took a board of 280 MB through a killed owner, a handover, a restart of all nodes and
a restore, with every value checked.
