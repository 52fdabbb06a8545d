# TypeScript tests that failed when a process stalled

**Found by** CI, in which "moves a write of 100000 bytes off a silent node" timed out.

**Cause.** The test started its write when the scripted server had sent its last Pong, but the client had not always read it.
A message that arrives after the start of an upload makes that a transfer, and a hedge then waits for half the liveness timeout,
here 30 minutes. Both libraries do that by design. With a stall of 5 ms for each Ping, 2 of 15 runs failed.

**Fix.** The test completes a WebSocket ping before and after it silences the server. All tests of the scripted server use a
clock that advances by 2 ms at a time, so a stall causes no hedge and no timeout. With the same stalls, 15 of 15 runs passed.

**Cost.** None; the libraries are unchanged.

**Test.** `connector.test.ts`.

## The other tests

The client and end-to-end tests of `npm test` passed one run on 4 loaded cores while their processes were stopped at random for 50
to 1,000 ms. Reading them found three more dependences on time, none of which failed in that run:

| Test | Dependence | Now |
|---|---|---|
| `whiteboard-page.test.ts` | `pauseAt` fails if its time, 1 s ahead, has passed | 60 s ahead |
| `load-balancers.test.ts` | A client in a transfer or on an overloaded node would hedge after 30 minutes | The node stalls only when no client is in either state |
| `StubNode` | It closed an idle connection after 5 s, which races with a balancer's next request | It keeps the connection |

The two browser tests with a bucket outage still need their writes confirmed before the nodes' leases run out.

## Two of these changes had weakened a test

An independent test of the client libraries, by a model, showed that with mutations of the library.

| Mutation that passed | Cause | Fix |
|---|---|---|
| A Retry or `reconnectNow` waits 15 s longer | `waitUntil` allowed 60 s in place of 10 s | It allows 10 s of the stepped clock |
| Every hedge waits half the liveness timeout | `load-balancers.test.ts` had lowered that timeout to 120 s | It is an hour again |
