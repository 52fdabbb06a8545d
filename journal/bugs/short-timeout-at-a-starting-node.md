# A liveness timeout below 1.5 s closed sockets at a starting node

- **Found by** an independent test's review, and shown with a timeout of 1 s at a node that could not write its lease for 6 s.
- **Symptom.** The client reported `connection_timeout` seven times, and reconnected each time.
- **Cause.** A node that holds a socket answers its Pings only with a Pong of id 0 every 1.5 s.
- **Fix.** After such a Pong both libraries allow at least 3 s of silence. They try a second node as early as before. The case then had no error.
- **Rejected,** without a build. More frequent Pongs: they would load the nodes when those are short of CPU. So a library of 0.3.0 with such a timeout still reconnects until its object answers.
- **Tests.** `connector.test.ts` ("waits for the Pongs of a starting node"), and `HedgeBackoffTest.waitsForThePongsOfAStartingNodeAlthoughItsTimeoutIsShorter`.
