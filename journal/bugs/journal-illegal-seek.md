# A journal operation failed with `Illegal seek`

Open.

- **Found by** `bin/memory-stress 780 4103` on `86a04c24`, once. Five repetitions of about 7 minutes with that seed did not show it: two on that product code, and three on `ea657ae4`.
- **Symptom.** One node logged `the journal cannot be written ... java.io.IOException: Illegal seek`, under load with thousands of sockets. It ran on until the test killed it 43 s later. The test found no wrong answer before [another failure](copies-ended-a-restarted-node.md) ended it.
- **Cause.** Unknown. A regular file never gives `ESPIPE`, so the guess is that other code closed the file's descriptor, and a socket got its number. If a file got it instead, a write would succeed in the wrong file.
  Reading `BlockWriter`, `ClosingOrder`, `DescriptorPoller`, `ChunkReceiver` and `ChunkSender` showed no second close. The log has no stack trace, so the operation is not known either.
- **Not tried.** Tracing `close` under that load, and the same load on 0.3.0.
- **Test.** None, because it has not recurred.
