# Reconnects took the CPUs of starting nodes

- **Found by** a restart of 60 nodes under load.
- **Symptom.** 15 connections for each socket, and half of the nodes had confirmed nothing after 22 s.
- **Cause.** A starting node refused every socket without a delay, and an admitted one that waited for its object opened hedges.
- **Fix.** A node [holds its own sockets and delays the others](../decisions/starting-under-load.md). It is partial: where handshakes queue for over 1 s, clients still make 7 to 10 connections.
- **Cost.** A synced write of 8 bytes for each object with sockets, at most every 5 s. After a restart of all nodes, a socket for a new object waits up to 10 s longer.
- **Tests.** `StartingNodeTest`, `SocketAdmissionTest`.
