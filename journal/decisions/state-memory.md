# Values on the heap, or off it

## Problem

Resident state is most of the live heap, and the collector has to trace it.

## Options

- **On the heap.** A value is a plain `byte[]` in the tree.
- **Off the heap** (commit 77aa187, removed in 45092e9). A value is copied into its object's slab of native memory, of 4 KiB
  doubling to 1 MiB, and the tree holds a small handle. The collector frees a slab with its last handle,
  which keeps snapshots safe without reference counts.

One thread committed 4 million puts of 200 bytes into 1,000 `ObjectState`s with a Zipf-like choice, under
ZGC with a pre-touched heap of 2.5 GB. Three alternating runs, on a busy machine, so all times are CPU
times.

| | On the heap | Off the heap |
|---|---|---|
| Writing thread, µs a put | 0.61–0.79 | 1.02–1.28 |
| Whole process, µs a put | 1.29–1.60 | 1.98–2.45 |
| One full collection, s | 1.67–1.77 | 1.87–2.36 |
| Live heap, MB | 1,080 | 380, plus the slabs |

Through a cluster of three nodes with pre-touched 4 GiB heaps, and the generator and the emulator on the
same 8 cores of a shared machine (`bench-local`). Each cell is the range of three alternating runs. Off the
heap, saturation was lower and cost more CPU in each of the three rounds.

| | On the heap | Off the heap |
|---|---|---|
| 2,500/s: p50, p99, ms | 0.6–1.9, 2.9–7.6 | 0.6–1.5, 3.0–15 |
| 50,000/s: p99, ms | 23–108 | 11–103 |
| CPU, µs a write | 83–84 | 74–90 |
| Saturation, 1,000/s | 148–185 | 142–176 |
| CPU, µs a write | 30–33 | 31–38 |

## Wrong guess

A heap of a third of the size was expected to be cheaper to collect. It is not, since each value is still
one object to mark, and the bytes of an array were never scanned. The slabs also pay for first-touch page
faults, which the pre-touched heap does not, so the write figures favor the heap somewhat.

## Choice

On the heap. Slabs also keep overwritten values until a whole slab is dead, so they would need compaction.
A gain would take tree leaves that hold their values inline, with no object for each.
