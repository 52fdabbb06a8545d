# Hosting Yjs without a Yjs library

`y-websocket` uploads whatever the server's state vector lacks on every connect, together with all of
its deletions. A relay that answers with an empty vector therefore logs the whole document again on
each reconnect, and a change of owner reconnects everyone.

The object parses updates only as far as clocks: which ranges of which client they insert and delete.
An update that adds no clock is neither stored nor broadcast. Deletions need their own index, since a
state vector does not describe them. The index is rebuilt from the stored updates on activation, so
there is no second stored format.

Stored updates cannot simply be concatenated for a newcomer, and one message per keystroke is too
many, so consecutive runs of one client are joined. One run each, on a busy machine:

| Document | Edits reach a second client | A newcomer is synced | A reconnect |
|---|---|---|---|
| 100 keystrokes | 80 ms | 78 ms | 29 ms |
| 100,000 keystrokes | 5.5 s | 214 ms | 34 ms |
| 30 pastes of 1 MB | 1.2 s | 4.0 s | 14 ms |

The last newcomer was dropped four times as a slow reader: one handler queued more than the 16 MiB
that a socket may fall behind, and the API gives a plain socket no way to pace its output. Each attempt
keeps what it received, so the client converged.

## Pacing without a host feature

A larger backlog for plain sockets would only have moved the limit to the 64 MiB of one transaction. But `y-websocket` answers every
state vector that it is sent, so the object sends 2 MiB and its vector, and takes the answer as a request for more. A newcomer to
30 MB went from 4.6 s and four dropped sockets to 1.2 s and none (one run each).
