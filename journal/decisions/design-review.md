# Design review

A reading of the finished code as a newcomer would, with a search for repeated code,
unused declarations, and warnings in the docs that excuse a wrong answer.

## Defects

| Defect | Choice | Rejected |
|---|---|---|
| A loopback node checked `Origin`, which a page that was rebound by DNS omits from its GETs. The admin port already checked `Host`. | `Host` must be loopback or the name of an allowed origin. | A separate option for hosts: a proxy needs its origin listed anyway. |
| Behind a proxy on the same machine, types without an access rule were public. | They are refused if `Host` or a forwarding header shows a proxy. | Refusing them whenever `--allow-origin` is set, which local development needs. |
| An `Idempotency-Key` was applied again after 24 hours. | A 64-bit fingerprint of each expired key, 256 in each of 256 partitions: at most 512 KiB for an object. | A Bloom filter, whose false positives refuse new writes as it fills. Keeping all keys, which has no bound. |
| A returning disk withdrew its give-up statement while it was already taking writes, and a recovery remembered withdrawn statements. | Each incarnation withdraws before it joins, in parallel with its lease write. A recovery acts on one fresh round of reads. | Withdrawing only at process start, which misses a node that was paused. |
| An export dropped alarms and the outbox silently. | At first a warning, and an option that `import` required. The second review replaced both. | Carrying them: it needs wake-up entries in the bucket, and outbox messages would be delivered twice, because the receivers' counters are not exported. |
| A WebSocket that moved during a flush round stopped all broadcasts of its old thread. Its ephemeral flush timer fired on the old thread. A close between the two threads never reached the session. | Fixed in place, with a test that moved a real socket 200 times under traffic. The moves were [removed later](write-path.md). | |
| The Java client resolved names on its event loop. | One thread for each name that is being looked up. | Netty's DNS resolver, a further dependency that bypasses the system's resolver. |

## Structure

- The longest reports of the search for repeats were field declarations and command-line options. The
  real repeats had other shapes: `Parallel.forEach` and `Countdown`, two definitions of the deduplication
  lifetime, two patterns for loopback names, and two SHA-256 wrappers. Each now exists once.
- Unrelated classes shared a name: `TurnRunner`, `OutboundLink` and `ObjectRequest`. The actor's is now
  `TurnSequencer`, the transport's `OutboundConnection`, and the admin port's `ObjectCommandRequest`.
- The client port depended on all of `Router`. It was narrowed to test the socket moves, and that went
  with them (see `write-path.md`).
- Two methods that only tests called were removed.

## Left as it is

- `ClaimedObject` and `OwnerLog` have about 400 lines. Much of the first only delegates.
- With `--gateway-threads 0`, a rule whose `mayBlock()` is false runs on the core loop, and no watchdog
  covers it. An exception in a flush task there, such as exhausted direct memory, halts the node.

Two nodes on copies of one data directory were then excluded only by a warning. They are
[detected now](undetected-damage.md#copies-of-a-data-directory).

## A second review

It used the product through its commands and over HTTP, with bad input, and read every warning and option again.

| Defect | Choice | Rejected |
|---|---|---|
| The export's warning excused a loss. | It carries everything but history; see `export-format.md`. | |
| One request could exhaust the heap of one node after another. | See `heap-exhaustion.md`. | |
| A `PUT` that reused the `Idempotency-Key` of a `POST` got that answer with status 200, and was dropped. | The answer stores a hash of method and path, and another pair gets 422. | Comparing bodies, which a client may encode anew for a retry. |
| `verify` passed after something else had deleted a head. | It merges the listings of `heads/` and `history/`. | A GET for each object with blobs, which costs a thousand times the requests. |
| A page reload lost unconfirmed edits. | The client is suspended in `pagehide`, and its successor continues the id and the numbers. | Storing each write as it is queued, which needs a lock between tabs for the client id. |
| `give-up-disk` took a lease that it could not read for one that was no longer renewed. | It fails. | |

`s3-adapter.md` lists the mismatches with libraries. A search for repeated code found only field and option
declarations; the history commands now share theirs. Five peer services and the ranged read had no user.

Packages had cycles through a few shared classes: the core's root with `activation`, `actor` and `routing`,
`node.config` with `disk` and `gateway`, and `cli.admin` with `cli.history`. Those classes moved, and
`PackageCycleTest` keeps it so. `core.actor` stays one package of about 60 files: nearly all are package-private and
use `Actor` or `ObjectRuntime`, so a split would make them public and hide nothing.

## A reading against the libraries' texts

| Code | Text | Checked |
|---|---|---|
| `node.s3`, `node.probe`, the commands' listings, the emulator's answers | Excerpts and notes from S3's API reference and user guide | Conditional writes; 404, 409 and 412; key order; short and empty pages |
| `node.s3` | Sources of `sdk-core` 2.59.7, and an earlier version of `Apache5HttpClient` | No hidden retry or redirect; clock correction without retries; closing and aborting a response stream |
| `node.gateway`, `node.transport`, `node.loop`, the Java client, the emulator | Sources of Netty 4.2.21 (transport, buffer, HTTP), and an earlier version of `EpollIoHandler` | `IoHandler` and `SelectStrategy`; registering a channel again; wrapped buffers; responses without a body |
| `node.disk`, `node.admin`, the commands, the emulator's store | Sources of JDK 25; fsync(2), fcntl(2) | `force`, syncs of directories, file locks, HTTP timeouts |
| `AddressSpaceHolder` | clone(2), close_range(2), setvbuf(3), glibc's `fileops.c` | Inherited descriptors, locks and signal handlers |

The sources of the SDK's `s3` and `auth` modules and of Netty's TLS handler were not available, so credential
providers and TLS were read without their texts.

| Mismatch | How it showed | Fix |
|---|---|---|
| glibc locks `stdout` before it reads an unbuffered stream. If the JVM died with that lock while the holder started, the holder kept the heap for ever. | A process that took the lock first left its holder behind | A fully buffered stream |
| The timeout of an `HttpRequest` ends with the response headers, so `status` and `drain` hung on a node that stalled after them | A server that sends half a body | The timeout covers the whole exchange |
| The emulator's compaction deleted a log file without syncing the directory entry of the file that replaced it | Reading | It syncs the directory |

Left as they are:

- The admin port's `maxReqTime` is in seconds in the JDK's code, and in milliseconds in its Javadoc.
- A refused second `DirectoryLock` within one process would release the first, as closing any descriptor of a file
  does. No command takes two.
- The holder blocks the four signals that terminals and supervisors send. Another that is sent to it, such as
  `SIGUSR2`, would run the JVM's handler there.
