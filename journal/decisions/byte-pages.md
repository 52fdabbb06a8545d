# State in byte pages

## Problem

The first tree kept one heap array for each value. Its size was an estimate of 48 bytes an entry. Measured, it
was 10% low for random puts and 24% low for appended values, which a memory budget cannot rely on. A value of
several MiB was one array. The goals were exact accounting, under 24 bytes an entry, and 0.7 µs for a write with
random keys.

## Options

- **The first tree** (until commit d7a94a9): leaves of 32 entries, and one array for each value.
- **Values inside the leaves.** Not built. Random keys fill a B+ tree's leaves to 69%, which wastes about 100 bytes
  for each entry of 222. Leaves that grow in small steps avoid that, but copy each entry many times.
- **Pages with an index** (commit e0e7545). Entries are appended to pages of up to 16 KiB. A leaf has 128 slots of 8
  bytes: four key bytes and an address. Overwrites leave dead cells; above a quarter of the live bytes, each change
  empties one sparse page. Values that are appended to, or exceed 2 KiB, are lists of 16 KiB extents.
- **The same, remembering the last entry** (commit 288ccfd), so that a repeated or ascending key needs no descent.

## Measurements

`bin/jmh -prof gc`: ZGC with a touched 4 GiB heap, the four workloads side by side on an idle 32-core virtual
machine. Ranges are of three alternating runs; the first tree has six, because it ran against both.

| | First tree | Pages | Pages, last entry |
|---|---|---|---|
| Put, random key, µs | 1.68–2.34 | 1.77–2.13 | 1.70–1.96 |
| Put, ascending key, µs | 0.81–1.07 | 1.12–1.37 | 0.81–0.93 |
| Put, mostly to an existing key, µs | 1.50–2.05 | 2.19–2.45 | 2.14–2.53 |
| Append, µs | 0.92–1.18 | 1.24–1.52 | 1.14–1.38 |
| Decoding 50 MB on one thread, ms | 20–61 | 55–85 | 46–52 |
| Scanning 50 MB, ms | 54–73 | 72–84 | 69–77 |
| Heap beyond key and value: random, bytes an entry | 75–78 | 18–24 | |
| Ascending | 60–62 | 21–26 | |
| Mostly existing keys | 56–92 | 82–97 | |
| Appended to 6 kB | 1,920–1,980 | 1,270–1,360 | |
| Accounted against measured heap | 3 to 24% low | within 4% | |
| Allocated for a random put, the retained bytes included | 904 | 1,231 | |

The measured heap varies by a few MB between runs. The accounted figure is 22.3 bytes an entry for random keys.

## Wrong guesses

- Fewer and wider nodes were expected to reach 0.7 µs. They did not. A dependent load that misses the cache takes
  170 to 230 ns on this machine, so 0.7 µs is three or four of them. Ascending keys, which need no cold leaf, already
  take 0.8 µs, since consecutive writes go to different objects. A profile of random keys has 37% of the time in the
  leaf and its slots, and 8% in the inner node. Java cannot place the slots inside the node.
- Transparent huge pages changed nothing beyond the noise, for either tree.
- Pages do not reduce garbage. The first tree retained the caller's array; now it is copied and dies young.

## Choice

Pages, for their memory: the accounting is right, an inserted entry has under a third of the overhead, and no
array exceeds 16 KiB. Inserts cost the same. Overwrites cost about 0.6 µs more and appends 0.2 µs, which is small
beside the tens of µs that a node spends on a write. Appended values keep up to a third of spare capacity until
the state is loaded again.
