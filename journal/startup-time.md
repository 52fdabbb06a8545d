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

## Choice

The cache halves a start with G1, and saves a quarter with ZGC. That does not repay 30 s in every
build, and a release cannot ship a cache for an unknown JDK. So it is a separate command, and the
launcher uses the file when it exists. `bin/test` trains one for a full run.

Not tried: a warm-up load inside the node before it reports ready.
