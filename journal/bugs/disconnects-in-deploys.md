# Disconnects in deploys

- **Found by** runs on many machines, whose generators counted disconnects but kept no reasons.
- **Method.** `tenure fault-run bench --fault rolling_restart --nodes 5 --profile whiteboard --rate 2500 --trials 2`, with each reason printed. On 32 cores
  with a load of up to 200, five clients left a node that had been silent, and two got `shutting_down`.

| Cause of `shutting_down` | Fix | Test |
|---|---|---|
| A client with a list of URLs does not read `/ready`. A draining node accepts its new socket, also after the last wait for moves. | None: see the attempt below. | `WebSocketTest.refusesNewSessionsDuringADrain`, expected to fail |
| A client tries once for each Move, and a drain asked twice and waited 4 s in all. | The end of a drain asks up to five times, 2 s apart. | `SocketMoveTest.repeatsTheFailedMovesOfADrain` |
| After 33 more timeouts than moves, a shard asked no further socket. | The end of a drain always asks. | `SocketMoveTest.movesTheRemainingSocketsOfADrainAfterManyTimeouts` |

Single runs with all processes on 4 CPUs of a busy machine. The load covered only the first restarts of each trial. No write failed.

| Build | `shutting_down` | Left a silent node |
|---|---|---|
| Before | 6 | 0 |
| The last two fixes, stopped after two restarts | 2 | 0 |
| Both fixes and the undone 503 | 0 | 37 |

31 of the 37 came between the trials, when no node was draining and new boards were set up on nodes that had just started.

- **Cost.** A sleeping client delays a drain by 8 s more.
- **A regression, fixed.** An independent load test, by a model, found that the repeated moves took 4.3 s of a `--shutdown-timeout` of 4.5 s. Only a round's start
  was compared with half of the timeout. Now its end is (`SocketMoveTest.repeatsNoRoundOfMovesThatWouldExceedHalfOfTheShutdownTimeout`).
- **Attempt, undone: 503 for every `tenure.v1` upgrade during a drain.** The same load test showed that it also refused the standby socket of a Refresh.
  With one URL and a drain that a bucket outage prolonged, all 8 uploading clients got `token_expired` and could not reconnect; without the attempt, none expired.
  Refusing at the Hello, and admitting the standby of an open socket, was not tried.
- **Not fixed: a client that reaches no other node in time.** A drain has to end. A shard from which no socket has ever moved does not ask again, or every restart
  of a node whose clients have one URL would take 8 s longer. `SocketMoveTest` has the expected failure.
- **Not fixed: a silent node.** Its clients cannot tell it from a dead one. They open a new connection, because a move needs the old socket's remaining
  output. `SocketMoveTest` has the expected failure.

Whether the runs on many machines had the same causes is not known.
