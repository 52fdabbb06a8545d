# The TypeScript client: outcomes, mirrors and the cost of a write

All figures come from three nodes on a 32-core machine that other jobs kept at a load average of 40
to 100. They rank options; they are not the product's speed.

## Send only after Welcome

The protocol allows Sends directly after Hello, which saves a round trip per socket. But a write that
has touched a socket can only be reported as "outcome unknown", even when the next frame says that
the token is bad. The client waits for Welcome, so that offline edits that meet `unauthorized` or
`history_diverged` fail as "refused", and the application can safely repeat them.

## No timeout for writes, and persistence only across a reload

Numbers have no gaps, so one write cannot be withdrawn; a timeout could only fail the whole queue.
The queue is bounded by bytes instead. Saving each write as it is queued was rejected: a
duplicated tab would restore the same client id, and its new writes would be confirmed with the other
tab's answers without being applied. At first nothing was saved, so a reload lost the unconfirmed edits.
Now `suspend()` ends the client and returns its queue. The whiteboard stores that in `pagehide` and removes
it when it resumes, so no two live clients have one id.

## Mistakes in the mirror

- Keys were first compared by code point, as an early version of the API described. The state orders
  by UTF-16 code unit, so a range deletion would have differed for keys beyond U+FFFF.
- A mirror stayed "synced" across a second Welcome, so another prefix's catch-up could advance its
  position past changes that it had not received.
- The protocol's rule that no mirror is live after the first piece of any State was then applied to
  the public `isSynced`. An unrelated mirror need not get another Synced, so `waitUntilSynced` could
  hang. The two meanings are now two fields.

All three were found by reading the server's code and the protocol page, not by a test.

## Small and large writes

`clients/typescript/benchmark.mjs`, one socket, Node 20. A CPU profile put the largest share in the
WebSocket masking of `ws`, a loop over bytes in JavaScript: 1.8 s in `_mask` and 1.0 s in its caller
`frame`, against 0.7 s for the client's own defensive copy. An all-zero mask would skip the loop, but
RFC 6455 requires an unpredictable one. The optional dependency `bufferutil` masks natively. Three
alternating runs each:

| Payload, in flight | CPU per write without, µs | with, µs | Writes/s with |
|---|---|---|---|
| 200 B, 1 | 627, 650, 362 | 521, 437, 483 | 484 to 589 |
| 200 B, 1,000 | 8.8, 7.1, 5.2 | 8.6, 5.4, 4.9 | 119,000 to 143,000 |
| 200 B, 1,000, mirrored | 13.2, 14.4, 8.0 | 14.1, 10.0, 8.6 | 86,000 to 103,000 |
| 10 kB, 100 | 68, 71, 64 | 51, 34, 36 | 6,700 to 9,200 |
| 1 MB, 1 | 5,054, 4,613, 4,480 | 2,982, 1,247, 1,390 | 47 to 62 |
| 1 MB, 4, mirrored | 6,023, 6,148, 5,459 | 3,138, 2,858, 2,886 | 68 to 101 |

It at least halves the CPU time of large writes in most runs, and changes nothing for small ones.
Throughput did not move, because the client's CPU was not its limit. The price is a notice about an
install script from `npm install`.

A mirror of 100, 10,000 and 250,000 shapes of 200 bytes was complete after 157, 146 and 1,587 ms.
