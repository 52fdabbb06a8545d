# Clients switched nodes when a long outage ended

- **Found by** `bin/fault-run long-outage`, in an independent check of the promises.
- **Symptom.** When an outage that had outlasted the lease ended, 3 to 10 sockets with pending calls were replaced.
- **Cause.** A paused owner answers nothing, so the libraries hedge. The owner lets the first socket's answers precede a hedge's Ready only if that socket's
  gateway has sent within 0.3 s, and is not the hedge's. An idle gateway sends every 0.5 s, and a balancer can choose the same node again. Ready then needed only a barrier, and the answers a commit.
- **Fix.** During a pause and for 10 s after it, the owner puts the first socket's answers ahead of every hedge. That also covers the released libraries, which a change of the clients would not.
- **A second cause.** The simulated test still lost a socket whose move was under way when the lease expired. The client cancelled the move, and the owner later completed it. Balancing now starts no sweep of sockets in an outage of writes.
- **A third cause,** which only the fault run showed (3 and 5 sockets). A client that reconnects during the pause is held by its gateway, so the owner knew no first socket, and a hedge on the owner itself won. A hedge now gets no Ready until 1 s after the pause.
- **Cost.** A client leaves a silent gateway up to 1.6 s later just after a pause, and 0.3 s later in those 10 s.
- **Test.** `LongOutageSocketTest`.
