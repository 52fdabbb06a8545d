# Rare test failures

## Problem

CI failed once on a commit that had passed before. A suite that fails one run in 50 cannot gate a
change, and a retry would hide the cases in which the product is wrong.

## Search

Every test that uses real time, sockets, processes or unseeded randomness was read, and then repeated on
12 cores at a load average of 30 to 80. The property tests ran 30 to 40 times with new seeds without a
failure. 150 simulation seeds gave equal digests in two JVMs with different identity hash codes.

Two rare failures were found, and both were defects of the product:

| Symptom | Cause | Fix |
|---|---|---|
| The store probe refused a correct store | The AWS SDK ignores an I/O error in an error body. A truncated `NoSuchKey` became a 404 without a code, and three in a row counted as a refusal. | The HTTP client reads an error body itself, so truncation is a transport failure. |
| A request for an object that no node can run got 504 "unknown" instead of 503 "refused" | The gateway retried until the deadline, and a lookup was sometimes in flight at that moment. | After a failed lookup, nothing is forwarded in the last tenth of the timeout. |

Reading did not find the second one, and CPU starvation was not needed for it: its test passed five
times, mostly under a higher load, before it failed. Its fix has a cost. An object that becomes available
27 to 30 s after such a request is now refused instead of served.

## Choice

- No test is retried. Each of the two defects has a deterministic test.
- Property tests and the emulator's fault rates in unit tests have fixed seeds. Concurrent requests still
  draw their faults in varying order.
- A test of one bucket call uses a timeout of minutes, unless the timeout is its subject.
- End-to-end tests and fault runs remain nondeterministic. They keep their logs when they fail.
