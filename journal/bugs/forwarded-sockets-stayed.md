# Half of the sockets stayed forwarded after a restart

- **Found by** a run on 60 machines.
- **Symptom.** 44,000 of 84,000 sockets were forwarded for over a minute, and boards moved without need.
- **Cause.** Congestion stopped the sweeps that would have ended it.
- **Fix.** [Moves after an overload](../decisions/needless-moves.md).
- **Cost.** After a crash, objects follow their sockets only once the log is drained, or after two minutes.
- **Test.** `SocketMoveTest.returnsSocketsToTheirOwnersAfterARestartOfAllNodesThatAreCongested`.
