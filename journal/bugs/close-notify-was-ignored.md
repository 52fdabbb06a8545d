# A client's close_notify was ignored for 30 s

- **Found by** an independent test whose client waited for the node's close_notify before it closed TCP.
- **Cause.** `ChunkReceiver` ignored the engine's status `CLOSED`, and the connection ignored Netty's event for it.
- **Fix.** Both count as the end of the input.
- **Test.** `ChunkReceiverTest.reportsACloseNotifyWithoutTheEndOfTheConnection`.
