# Where the CPU goes after a kill

Two kills of a process's first failover: three nodes, `whiteboard` at 3,000 writes/s, 30 and 45 s of load, and no bucket latency. Temporary code recorded each event
and bucket request, and the second run had a flight recording. The load average was 100 to 180 on 32 cores, and the slowest writes took 7.1 and 2.4 s.
So only counts and shares are given, and **they do not divide the 0.6 s of an idle machine**. Nothing was changed because of them.

| Threads of both survivors, first 1.1 s of the second run | Share of 4.7 s of CPU |
|---|---|
| JIT compilers | 32% (44% in the first run) |
| Shards, with their ordinary load | 22% |
| S3 client | 19% |
| Urgent pool, which decodes and replays | 7% |
| Log loop | 5% |
| Accepting sockets | 3% |

- **Cold code.** 1.5 s had 687 compilations and 206 deoptimizations, against 48 and 7 before the kill. The survivors loaded 220 and 120 classes, nearly all of them archived classes or lambdas.
- **Requests.** In 3.5 s, 204 claims came with 1,275 requests for objects, at about 2.3 ms of CPU each. A claim reads its witness twice.
  52 PUTs got 412, and 89 for the 91 claims of the first run. They were slow, so they are probably second attempts, which starvation triggers.
- **Java stack samples,** only 226: S3 client 41%, opening sockets 10%, replay 5%, linking 4%, logging 1%.
- **Order.** A head is read only once a socket or a request for it arrives. In the first run none was read before the log had closed.

**Wrong guess.** Replay was expected to be large, and standby states its remedy. With logs this short it is the S3 client and the compiler.
A longer log and larger boards were not tried.
