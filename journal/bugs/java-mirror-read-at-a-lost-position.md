# The Java client's `readMirror` succeeded at a lost position

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A write was lost with both disks. Once later writes had reused its sequence, `readMirror` at its position returned a mirror without it.
- **Cause.** The read compared only sequences.
- **Fix.** A session records what each divergence has removed: the sequences above the surviving one, up to the last epoch that it had seen.
  Reads at such a position fail with `history_diverged`, also those that were waiting.
- **Other connections.** A mirror at 2.7 looks the same whether or not 1.2 is in its history. A session therefore keeps the highest position
  that it has seen in each of 64 epochs. For any other position it opens a standby socket, whose Ready says whether the Hello's position is in the history.
  That needs no new frame, which earlier nodes would refuse, and runs no handler.
- **Cost.** Such a read takes a short connection and a call of the access rule, and waits while offline. Every standby's position is looked up
  before its Ready. An owner of an earlier release does not report the outcome, so the read succeeds there as before.
- **TypeScript.** That library has no read at a position.
- **Tests.** `ObjectConnectionTest.failsMirrorReadsAtLostPositionsOnly`, `failsAMirrorReadAtAPositionThatOnlyAnotherConnectionHasLost` and the next three;
  `ClientIdentityTest.tellsAStandbyWhetherItsPositionIsInTheHistory`.
