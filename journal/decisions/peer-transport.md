# Peer connections

## Problem

Peers need mutual authentication with the bucket as the only credential. Bulk transfers must not
delay commits, a busy node must not look dead, and a dead one must be noticed at once.

## Decisions

**One connection per direction and lane.** A shared connection needs a rule for two nodes that
connect at once, and frames could be reordered while it settles. With one direction, the sender
numbers its connections and the receiver delivers from the newest only. The cost is twice the
sockets, and TCP acknowledgements that cannot ride on replies.

**A plain preamble before TLS.** The lane decides which thread serves a socket
(`core-loop.md`), and a channel is best moved before it has TLS state. Seven bytes each way carry the
version and the purpose. They also let a version mismatch be logged by name on both sides, which a
failed TLS handshake would not. The cost is one round trip per connection.

**Fingerprints instead of a certificate authority.** TLS accepts any certificate, and each side then
compares its SHA-256 with the one in `members/`. A wrong fingerprint at a peer's address proves that
the peer's process has ended, so it counts as a refused connection and starts a takeover at once.

**The kernel detects black holes.** Application pings on every lane would wake each node several
hundred times a second in a fleet of 60. TCP keep-alive and `TCP_USER_TIMEOUT` do it without a
wake-up. With the interface of a network namespace taken down, both the sending and the idle end
reported the loss after 3.9 s, and neither took it for a refusal. Heartbeats, which reconnect by
themselves, were back 144 ms after the interface. Without epoll, only the system's default
keep-alive applies.

**A full queue drops frames and keeps the connection.** Closing it would tell both ends, but a burst
larger than the bound would then never make progress.

Idle, the heartbeat thread of a node with two peers took 194 ms of CPU in 10 s, and the core loop 177
ms, in a JVM that had run for 25 s, on a loaded machine.
