# A long queue for the allowance dropped continuations

Fixed for a queue that advances. Open for one holder that stalls.

- **Found by** an independent audit of the fault model, by reading.
- **Symptom.** On a full node with 256 MiB and commits of 1.5 s, 40 objects each overwrote 2 MB in two continuations. 26 of them lost both, although the allowance changed hands all the time.
- **Cause.** The 10 s that a handler [waits on its thread](../decisions/turn-allowance.md) were meant to break a deadlock, but also limited the length of the queue.
- **Fix.** The handler waits for another 10 s whenever an earlier waiter was served in the last 10 s. The queue is in order, so the wait ends, and a deadlock still ends it. The same case loses none.
- **Cost.** Such an object answers nothing, and keeps a thread, until its turn in the queue.
- **That fix delayed a shutdown.** In an independent test, 130 waiting continuations made SIGTERM end with exit code 1 after 120 s. The wait is no longer extended once the object is stopping,
  which ends its continuations in any case. `AllowanceTest.leavesTheQueueForTheAllowanceWhenItsNodeShutsDown` shows it.
- **Not built.** Waiting for as long as the one holder waits for its commit. Every object with a continuation could then keep a thread for the whole of an outage, and no handler timeout would end that.
- **Tests.** `AllowanceTest.waitsBeyondTheTimeoutsWhileEarlierWaitersGetTheAllowance`. Its `keepsTheContinuationsOfAHandlerThatWaitsOver10SecondsForItsAllowance` is still expected to fail.
