# Reporting connections that end without `onClose`

## Problem

What `onOpen` had stored for a socket stayed for good if the socket failed with its owner, or was a plain one in a shutdown or move.
`onOpen` could also commit twice for one socket.

## Options

They were compared by reading, apart from the first two; none was measured.

| Option | Verdict |
|---|---|
| Run `onClose` before an orderly stop | [Built and undone](../bugs/clean-stop-skipped-on-close.md): a deploy deleted a room that deletes itself after its last client. It also misses crashes. |
| Run `onClose` at the next owner | [Built and undone](../bugs/unpaired-open-and-close.md): the handler takes a `Connection`, so secrets in its request and attachment were logged. |
| Store only ids, and call `onConnectionLost` at the next owner | Chosen. One mechanism covers crashes, shutdowns, moves, restores and imports, and the stop path is unchanged. |
| Store the ids of every type | Each viewer's open would be a write. Only types that override the handler pay. |

A message costs nothing more. In such a type an open and a close are each a write, and a resumption is none. Each of its objects with connections
has a wake-up entry, renewed every 10 minutes, because nothing else activates an idle object whose owner has crashed. With the outbox's 20 s, 40,000 such objects
would write 2,000 entries and heads a second; with 10 minutes it is 67.

A connection that resumes later than 10 s is fenced, and its client connects again, so a wrong timeout costs a reconnect and no wrong answer.

## What remains

An `onOpen` whose transaction is lost with the owner runs again, like any handler. Only its effects outside the transaction show that.
