# ZGC or G1

## Problem

Resident state makes the live heap gigabytes large, and a pause stops every write on a node. ZGC avoids
pauses, and pays with barriers and with concurrent threads that compete with the write path.

## Options

Both remain available: `bin/tenure` starts a node with ZGC unless `TENURE_JAVA_OPTS` names another collector.

### With spare cores

Three runs each on an idle 32-core machine, `simple`, 12 GiB heaps. The rows did not alternate.

| Setting | p99 at 150,000/s, ms | p99.9 | Saturation, thousands/s |
|---|---|---|---|
| ZGC, 16 GiB heap that grows | 35 to 92 | 46 to 149 | 221 to 301 |
| ZGC, touched at start | 7.8 to 10.4 | 17 to 20 | 394 to 495 |
| Generational Shenandoah, touched | 9 to 20 | 19 to 36 | 389 to 460 |
| G1 with huge pages, touched | 9 to 20 | 50 to 75 | 419 to 543 |
| The same with an 8 ms pause goal | 18 to 26 | 27 to 43 | 378 to 484 |

[The tail entry](tail-latency.md) has later trials of Shenandoah and of a small young generation.

### Without spare cores

Three nodes with pre-touched 4 GiB heaps, the generator and the emulator on 8 cores of a shared machine.
Each cell is the range of three alternating runs of 5 s. ZGC's heap is shared memory, for which this
machine has no huge pages, so the columns differ in that too.

| | ZGC | G1 with huge pages |
|---|---|---|
| 2,500/s: p50, p99, ms | 0.57–0.60, 1.3–2.7 | 0.56–0.63, 1.3–2.1 |
| 50,000/s: p50, p99, ms | 1.3–3.4, 23–84 | **0.9–1.3, 13–21** |
| p99.9, ms | 54–116 | **20–38** |
| CPU, µs a write | 103–107 | 103–108 |
| Saturation, 1,000/s | 154–185 | 166–188 |

## Wrong guesses

My first guess for the poor row of the growing heap was the code. It was first-touch page faults, which are
very slow on a virtual machine that returns free pages to its host. A pause goal made G1's p99 worse.
ZGC was expected to have the shorter tail everywhere, and has it only with spare cores.

## Choice

ZGC is the default, because p99 matters most and a node that is sized for its peak has spare cores. It
costs some throughput, and its heap takes longer to unmap after a crash ([failover](failover.md)). On a node
that is short of CPU and has a small heap, `-XX:+UseG1GC -XX:+UseTransparentHugePages` is the better setting.
Touching the heap is not the default, because three nodes on a laptop would take most of its memory.
