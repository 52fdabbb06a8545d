# A test of hedges failed in one run of nine

- **Found by** CI: "continues on the second socket when the first times out" of `connector.test.ts`. It then failed 27 of 240 repetitions.
- **Cause.** The test leaves its hedge unanswered until the first socket times out, at 1,730 ms. Each socket draws a jitter of 0 to 2 ticks. If both draw 0, the hedge opens at 690 ms and is rightly replaced as stalled at 1,590 ms, so the test answered a closed socket.
- **Fix.** The test fixes the jitter, so that the hedge exists at the timeout. Its steps and assertions are unchanged.
