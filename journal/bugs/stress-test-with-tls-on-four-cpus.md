# The memory stress test once stalled with TLS

Open, and not reproduced. One run of `bin/memory-stress 60 2` on four CPUs of a busy machine was stopped in its second round, 156 s after that should have ended.
The nodes were idle until a write 3 minutes after the round's start. That fits an HTTP write that got no answer until the client's timeout, which the test counts as a disconnection. No thread dump was taken.

A copy of the test that reports each request without an answer after 55 s found none outside the rounds with crowds in later runs with TLS. In those rounds the test's own threads are starved: two runs had such requests, and all of them ended before the timeout.
Two readings of `CloseNotifyDelay` and the timeouts of requests gave no cause. The downloads that other runs cut off were [a fault of the test](steady-reader-was-dropped.md#with-tls-they-still-were-not-steady).
