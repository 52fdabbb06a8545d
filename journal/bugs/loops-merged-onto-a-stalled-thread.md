# Loops were merged onto a stalled thread

`LoopPoolTest.movesTheOtherLoopsOffAThreadThatStalls` hung once in a CI run. In the thread dump, one worker was blocked in its loop, the other was idle, and the watchdog was parked.

The watchdog had moved the other loops off the stalled thread. That thread then had one loop and nothing to give away, so the watchdog parked. The stalled loop was the
costliest, so the next sample merged the others back onto its thread. Only the start of a round woke the watchdog, and the stalled thread started none.
On a node, the other shards' objects would have waited until the stall ended, or until something else woke the watchdog.

A worker that gets loops now wakes the watchdog, which splits it again. The loops can thus move back and forth during a long stall, and wait for two samples each time.
Excluding stalled workers from merges would avoid that, and was not tried.

`keepsTheOtherLoopsRunningThroughoutAStall` timed out without the change, and passes with it. The long checks and the benchmarks of release 0.3.0 ran before it.
