# The S3 adapter and the start-up probe

## Problem

R4 needs every call to be exactly one attempt that ends soon. The SDK's defaults retry, which can turn
a write that succeeded into a 412, and wait 30 s, which is a whole lease. A fixed timeout for the whole
call does not work either: a lease is 1 KB and a snapshot part is several MB.

## HTTP client

Only the choice was built; the other two were rejected by reasoning.

| Option | Verdict |
|---|---|
| The SDK's asynchronous Netty client | It signs on the calling thread, so it needs workers anyway, and then an event loop as well. |
| `URLConnection` | One keep-alive cache for the process, so no separate pools, and it repeats requests by itself. |
| The blocking Apache 5 client on platform threads | Chosen. Leases, segments and objects each get a pool. |

A blocking socket write has no timeout, so a watchdog closes the connection of any call that moved no
byte for 1.5 s. Time before the request is sent (class loading, fetching credentials) has its own
10 s bound: the first call of a JVM took 1.3 s.

Measured against the emulator on a shared machine: a 500-byte PUT costs 1,900 µs of process CPU over
the first 20,000 calls and 450 µs over the third 20,000, JIT compilation included. A 16 MB PUT costs
4 ns a byte and runs at 160 MB/s, in 8 KB writes after a SHA-256 pass; a large GET runs at 465 MB/s.
That is under 1 µs for a 200-byte record, and twice what one request to S3 carries, so we left it.

## A livelock that only a second store showed

All tests passed on the emulator. On MinIO, the first request after each 412 failed, because MinIO
closes that connection without announcing it, and the pool hands out the most recent connection first.
R4 follows every 412 with a read. That read would always get the dead connection, and the write
would be retried for ever. The adapter now drops the connection of any refused upload. On S3 that
costs one handshake for each rejection.

## The probe

celld's test is four sequential writes, and after three unclear attempts the node starts with a
warning. We differ twice. Several stores have passed sequential checks while concurrent writers all
won, so the probe races. And an unclear answer is never a verdict in either direction: the node waits,
since it could not get a lease in that outage anyway.

The only evidence for refusing is two different bodies accepted under one precondition. A spurious
rejection, a lost answer or a late write can hide a winner but cannot add one. The tests run the probe
through each of those faults, and against ignored and racy preconditions.

Remembering a pass in the data directory would save a restart three round trips, but would miss a store
that was replaced behind the same address. Instead the checks run in parallel with each other and with
the rest of the start-up.

## A store that is slow, not down

With a fixed 1.5 s, a store that answered every request after 1.8 s was never heard at all, although a lease of 30 s
has room for that. The usual remedy, doubling the timeout after each expiry, was rejected by reasoning: after a long
outage the last request would hang for the longest timeout, and delay the resumption. Instead, one timed-out request
of each kind stays open, after its failure has been reported. If it is answered, the timeout becomes twice its latency,
and halves again with each quick answer. It costs up to four connections a pool.

## Credentials from a metadata service

The SDK's default chains end at the instance metadata service, a link-local address that off EC2 belongs to nobody or
to somebody else. Tenure builds its own chain, and adds that step only with `--instance-credentials`.

## Comparing the code with its libraries

We read the file, socket and bucket adapters against what S3, the SDK, Netty and the JDK do. The SDK's
sources were not available, so two points were settled from its bytecode: that Apache's own retries are
off, and the second row below.

| Mismatch | How it showed | Fix |
|---|---|---|
| The SDK sends requests for loopback to `http_proxy`, so `tenure dev` would fail behind a proxy | A test, which failed before the fix | No proxy for loopback |
| Without a region in the environment, the SDK's STS client uses the global endpoint, whatever `--region` and `AWS_ENDPOINT_URL_STS` say | A web identity test never reached its local STS | The resolved region is passed on |
| A data directory that already existed never had its parent synced, nor had a renamed export | Reading | Both are synced |
| On macOS, `O_DSYNC` does not flush the device | Reading; not run | Direct I/O only on Linux |
| A full disk is recognized by its error text, which glibc translates | Reading; not run | The launcher sets `LANGUAGE=C` |
| The admin port sent a body length in answer to `HEAD` | A request | It sends none |
| The emulator listed times in milliseconds and S3 in seconds, and membership sorts by them | Reading | The emulator uses seconds |

We suspected that `100 Continue` would shift Netty's queue of request methods before a pipelined `HEAD`.
It does not.

A second reading covered the remaining users of those libraries: the commands, gateway, peer transport, Java client,
admin port and emulator.

| Mismatch | How it showed | Fix |
|---|---|---|
| Netty logs an exception from a task and carries on, so one failed call dropped the rest of a batch of output for other sockets | Reading | The batch continues, and the thread's connections close, so clients resume without a gap |
| Netty removes only the `chunked` transfer coding; a body with `gzip, chunked` was stored still encoded | A request | It is refused |
| Without a locale, the JVM decodes arguments, variables and paths as ASCII | `inspect board/größe` found nothing | The launcher selects `C.UTF-8` |
| `InetAddress.getByName` always returns a name's first address | Reading | The client picks one at random |
| S3 answers 301 for a bucket in another region, and the commands took that for an outage of 30 s | Reading; not run | It counts as a refusal |
| A store had to support ranged reads, which nothing used | Reading | The port has none |

## Differences between stores and networks

| Problem | Options | Choice |
|---|---|---|
| Some Ceph RGW versions answer 412 to a quoted `If-Match` | Always omit the quotes, which Amazon S3 is reported to accept; detect it in the probe; an option | An option, which `doctor` suggests. HTTP requires the quotes, other stores were not available to test, and a spurious 412 would mislead a detection. |
| Object Lock needs an upload checksum | The SDK's CRC32, which several stores refuse; `Content-MD5` | `Content-MD5`. Its cost was not measured; it runs on the upload threads. |
| `https_proxy` was ignored | The SDK's `scheme("https")`, which also speaks TLS to the proxy; reading the variables | Reading them. |
| The region and the metadata switch were system properties, for the SDK's own STS clients | An explicit STS client | Done for web identities. A profile's role has no such hook, and keeps the properties. |
