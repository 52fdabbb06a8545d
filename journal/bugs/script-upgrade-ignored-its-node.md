# Sockets behind an entry were forwarded despite hashing

- **Found by** an independent test.
- **Symptom.** Up to two thirds of the plain sockets were forwarded, although all sockets of a board reached one node.
- **Cause.** The upgrade travels as a request, which does not activate its object on the accepting node as a socket does.
- **Fix.** A request with `Upgrade: websocket` does.
- **Test.** `LocalityTest`.
