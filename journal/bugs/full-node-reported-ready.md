# A node that refused every new WebSocket reported that it was ready

- **Found by** an independent reading of the memory fixes, by a model. It was never released.
- **Symptom.** On a connection beyond the memory for connections, `/ready` was no longer refused. By reading, a load balancer would keep sending sockets there.
- **Cause.** [An earlier fix](full-node-refused-small-requests.md) let such a connection serve any small request.
- **Fix.** It refuses `/ready` again, with 503 and the reason. `/live` is still served.
- **Cost.** A load balancer also sends that node's small requests through other nodes.
- **Test.** `SocketLimiterTest`.
