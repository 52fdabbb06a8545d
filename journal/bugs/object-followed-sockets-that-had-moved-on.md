# An object followed sockets that had moved on

- **Found by** `SocketMoveTest`, after an unrelated change had shifted its schedule.
- **Symptom.** After a restart by zones, one object's only socket stayed forwarded for good.
- **Cause.** The socket moved a second time while the object's move to the first destination was being prepared. Only the old owner knew that it had moved on request.
- **Fix.** The owner abandons such a move before the object stops, and plans the next one.
- **Cost.** The target keeps its prepared state until the offer expires.
- **Test.** `SocketMoveTest.restartsAZoneAtATimeWithoutAMoveBetweenItsNodes`.
