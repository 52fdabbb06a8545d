# A benchmark's final reads needed spare connections

- **Found by** an independent test, in [a check of the release](../decisions/release-compatibility.md).
- **Symptom.** `bin/benchmark whiteboard` reported that boards could not be read back when its sockets nearly filled the nodes' `--max-connections`.
- **Cause.** Each board is read on a new socket, and the sockets of the load stayed open meanwhile. With 60 boards on three nodes, a limit of 38 shows it, and 39 does not.
  The first report had 39 spare connections and a starved machine; what occupied those was not traced.
- **Fix.** A generator closes its sockets to a board just before it reads that board.
- **Test.** `LoadRunTest.readsTheBoardsBackIfTheLoadHasFilledTheConnectionLimit`.
