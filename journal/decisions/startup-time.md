# Start-up time

## Problem

A node took 4 to 7 s and about 13 s of CPU to become ready. A mass restart waits for that, and the
end-to-end tests start hundreds of processes.

## Where the time goes

A start loads 10,900 classes, 3,000 of them from the AWS SDK. In one trace of 3.7 s, 1.3 s passed
before the main class, with ZGC; 0.5 s went to parsing options, 1 s to the adapters, and 0.5 s to the
store probe. The SDK, the probe and the key generation already overlap.

The first suspect was Bouncy Castle, whose jars are signed and large. It took about 0.2 s, off the
main thread, so it stayed.

## Options

The JDK's ahead-of-time cache, trained by `tenure aot-cache` on two nodes under a short load. One
node on an empty bucket, three alternating runs, with a load average of about 50 on 32 cores from
other work.

| JVM | Cache | Ready, s | CPU, s | First PUT, ms |
|---|---|---|---|---|
| ZGC | no | 6.5, 5.2, 6.4 | 13.7, 14.1, 14.0 | 729, 566, 590 |
| ZGC | yes | 5.0, 3.7, 4.8 | 11.4, 10.8, 11.3 | 481, 379, 437 |
| G1, first compiler only, 2 cores | no | 3.1, 2.9, 3.3 | 6.3, 5.9, 6.2 | 338, 337, 419 |
| G1, first compiler only, 2 cores | yes | 1.5, 1.5, 1.9 | 2.9, 2.6, 3.0 | 272, 194, 264 |

Training takes about 30 s, and the cache is 60 to 75 MB. It is valid for one collector, one JDK and
the exact jar files.

## First choice: a manual cache

The cache halves a start with G1, and saves a quarter with ZGC. That does not repay 30 s in every
build, and a release cannot ship a cache for an unknown JDK. So it is a separate command, and the
launcher uses the file when it exists. `bin/test` trains one for a full run.

## An automatic class archive

Nobody ran the command, and with ZGC it gave little. The wrong guess was that the AOT cache brings method
profiles. In JDK 25 it needs archived heap objects for linked classes, lambdas and most profiles, and ZGC
has none: the JVM's print of the training data had 779 lines with ZGC and 74,636 with G1.

CPU seconds until ready, on a busy machine. The rows with three values alternated.

| Option | CPU, s |
|---|---|
| ZGC, no cache | 17.6 |
| The same with an initial heap of 64 MiB instead of 1/64 of the memory, as in all rows below | 14.8; ready in 3.3 s instead of 5.1 |
| ZGC, AOT cache | 11.0, 11.0, 10.2 |
| Shenandoah, AOT cache with profiles | 9.0, 9.2, 10.8 |
| ZGC, classic class archive, which holds lambdas | 9.0, 9.2, 8.6 |

The class archive is the choice. It needs no other collector ([heap sizing](heap-sizing.md)), serves the
commands too, and its class list is text that a release can ship for any JDK. The build takes about 13 s more.
Shenandoah's profiles and `AOTCompileEagerly` were tried for the first seconds' latency, but the noise of that
machine exceeded any difference. JDK 26 archives objects for ZGC, so weigh the AOT cache again there.

Other changes, not timed alone:

- Only the named command's model is built. All of them took about 0.5 s in a trace.
- The loops, the metrics, the TLS library and zstd load in parallel. zstd's first call took 0.24 s of the first write.
- A stopping node spreads its sockets' reconnects over 1 s instead of 3.

Commit dad718e loaded the listed classes in the background. The loops' CPU through the first write was 484 to
620 ms with it and 472 to 585 without, so it was removed. What remains there is probably the linking of call sites.

[The performance page](release-measurements.md#restart) has the result. All of this release's changes are in it, shards
included. Not built: a warm-up load inside the node. The first second, and a survivor's first failover, still compile.
