# Design review

A reading of the finished code by someone who had not written it, with a search for repeated code,
unused declarations, and warnings in the docs that excuse a wrong answer.

## Defects

| Defect | Choice | Rejected |
|---|---|---|
| A loopback node checked `Origin`, which a page that was rebound by DNS omits from its GETs. The admin port already checked `Host`. | `Host` must be loopback or the name of an allowed origin. | A separate option for hosts: a proxy needs its origin listed anyway. |
| Behind a proxy on the same machine, types without an access rule were public. | They are refused if `Host` or a forwarding header shows a proxy. | Refusing them whenever `--allow-origin` is set, which local development needs. |
| An `Idempotency-Key` was applied again after 24 hours. | A 64-bit fingerprint of each expired key, 256 in each of 256 partitions: at most 512 KiB for an object. | A Bloom filter, whose false positives refuse new writes as it fills. Keeping all keys, which has no bound. |
| A returning disk withdrew its give-up statement while it was already taking writes, and a recovery remembered withdrawn statements. | Each incarnation withdraws before it joins, in parallel with its lease write. A recovery acts on one fresh round of reads. | Withdrawing only at process start, which misses a node that was paused. |
| An export dropped alarms and the outbox silently. | It warns and records the counts; `import` refuses the file without `--accept-omissions`. | Carrying them: it needs wake-up entries in the bucket, and outbox messages would be delivered twice, because the receivers' counters are not exported. |
| A WebSocket that moved during a flush round stopped all broadcasts of its old thread. Its ephemeral flush timer fired on the old thread. A close between the two threads never reached the session. | Fixed in place; `SocketMoveTest` moves a real socket 200 times under traffic, plain and framed, with and without TLS. | |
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
- A rule whose `mayBlock()` is false runs on the core loop if its socket is there during a token refresh,
  and no watchdog covers it.
- An exception in a socket's pipeline closes that socket. One in a flush task on the core loop, such as
  exhausted direct memory, halts the node.
- A socket that is between two threads at the very end of a shutdown can close without a Close frame.
- Two nodes on copies of one data directory are excluded only by a warning.
