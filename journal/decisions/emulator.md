# Our own S3 emulator

## Problem

Tenure's safety rests on conditional writes, and most of its failure handling is about answers that a
healthy store rarely gives: a 409 without a rival, a 500 after the write was applied, a write that
lands seconds after its client gave up. Development and tests must work without a cloud account, and
the fleet test needs 3 million keys at 10,000 requests/s.

## Options

Earlier measurements on the same kind of machine, which were not repeated:

| | MinIO 2025-01-20 | SeaweedFS 4.18 |
|---|---|---|
| `If-Match` on a missing key (S3: 404) | 200, creates it | 412 |
| 32 writers racing | one winner | one winner, but 34% of the PUTs time out |
| Small PUTs/s | 1,775 | 6,508 |

Our contract test reproduced the first row, and a SeaweedFS race of 16 writers left one without an
answer for 30 s. Neither server injects faults or is on Maven Central, so either needs a proxy and a
second package manager before the README's first command works. We wrote the server and gave it an
`--upstream` mode. The risk is that the emulator and the adapter share a misreading of S3. Against
that, one contract test also runs on MinIO, and it found a real defect at once (s3-adapter.md).

## Storage

Only one design was built: an ordered index in memory over an append-only log, with bodies above
64 KiB in files of their own. A file for every key would cost a 4 KiB block and an inode for each
300-byte head, and would still need the index for listings. Keeping large bodies out of the log means
that a segment upload never holds the lock that a lease renewal needs, and that compaction never
copies one. Compaction goes oldest file first, which makes dropping tombstones safe.

Writes are not synced. The emulator shares a disk with the nodes' journals in every benchmark, and its
flushes would be charged to them.

Each request runs on a virtual thread, so a fault is a sleep or a return in straight-line code.

## Measurements

`wrk`, 64 connections, 300-byte create-only PUTs, `-Xmx3g -XX:ActiveProcessorCount=4`. Other work ran
on the machine, and each figure is one run.

| Change | Before | After |
|---|---|---|
| G1 to ZGC, PUT p99 at 2.4 to 3.1 million keys | 86 and 117 ms | 4.9 ms |
| The same, PUTs/s | 40,000 | 29,000 |
| Restart with 3.1 million keys: replay into a hash map, sort, insert in order | 28 s | 17 s |

ZGC stays: G1's pauses of up to 180 ms would distort the `s3` latency profile, and 29,000/s is enough.
We expected sorting to gain more than it did, and did not profile the rest. The live index is 210
bytes a key under G1. PUTs of 4 MB on 8 connections reach 520 MB/s.

## What the proxy cannot do

We planned every fault in both modes. But the SDK signs `If-Match`, `Range` and the query string, so
a proxy without the secret key cannot drop a precondition or shorten a page. Those faults are refused
with `--upstream` rather than silently skipped.

## Capacity of the first release

These
figures are lower bounds: `wrk` over loopback, with `-XX:ActiveProcessorCount=4`, on a 32-vCPU AMD
EPYC virtual machine that was running other work.

| With 3.1 million objects | |
|---|---|
| Create-only PUT of 300 bytes, 64 connections | 29,000/s, p99 4.9 ms |
| The same with the `s3` profile, 900 connections | 16,000/s |
| GET, 64 connections | 63,000/s |
| PUT of 4 MB, 8 connections | 520 MB/s |
| Restart | 17 s |
