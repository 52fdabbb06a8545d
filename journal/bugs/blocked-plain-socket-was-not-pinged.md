# A proxy closed a blocked plain WebSocket in an outage

- **Found by** an independent test on real processes.
- **Symptom.** Behind nginx, a socket with over 256 unacknowledged messages closed with 1006 after 47 s.
- **Cause.** Pings followed the idle time, which stands still while the node does not read the socket.
- **Fix.** A socket whose input is blocked gets a ping every 5 s.
- **Cost.** None.
- **Test.** `PausedFleetTest`.
