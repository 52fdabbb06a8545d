# Deferred admission of a socket

## Problem

A socket was live once `onOpen` returned, so a board could not ask its team first. While such a check was pending, an
outsider received broadcasts, cursors and presence, and a member's first write ran before the answer.

## Options

They were compared by reading; none was measured.

| Question | Chosen | Rejected |
|---|---|---|
| API | `Pending.admitWith`, like `respondWith`. The host knows the deciding continuation, and refuses when it is lost. | `Connection.defer()` and `admit()`: only a timeout would notice a lost continuation. |
| A failed call | `unavailable`, or a function that returns a refusal | A failure consumer, which would admit by returning. The call's own code: a client takes `object_deleted` for its own object's. |
| Early input | The turn sets it aside, and it returns to the front of the mailbox. | Holding it in the session until every `onOpen` has run: one more turn for applications that do not defer. |
| Timeout and limits | Decided in a turn | Decided on the shard: a concurrent admission could run later messages without the earlier ones. |
| `send` before the admission | Fails the handler | Dropping loses output silently, and holding needs another bound. |

The Welcome only leaves later, and no state is saved before it, so the wire protocol and the gateway are unchanged.

## What failed

The first version let `HostedConnection` refer to `DeferredAdmission`, which made a cycle of 18 classes.
It now depends on its own `Admission` interface.

## Review

A second model read the code for a failover, a move, an eviction, an abandoned turn and the timeout of a pending socket, and found no defect.
It added the tests for a shutdown, for plain sockets and for an eviction. The input limit cannot stall a client library, which sends only after Welcome.
