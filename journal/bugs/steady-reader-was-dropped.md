# A client that read slowly but steadily was dropped

- **Found by** `bin/memory-stress 3600 22`, in which downloads of 222 KB at a nominal 43 KB/s were truncated on an overloaded machine. Its logs do not
  record drops, so the cause was measured on one node whose responses waited for memory.
- **Symptom.** Over TLS, steady readers of up to 28 KB/s were reset after 5.5 s, although the kernel had sent them data 1.1 to 4.9 s before.
- **Cause.** Only a write of the node counted as progress, and a socket becomes writable only after tens of KiB have left.
- **Fix.** Before the timeout of 5 s or `--slow-reader-timeout` drops a client, the node asks the kernel when it last sent data. Retransmissions do not count.
  The timeout of 1 s is unchanged, because other sockets are being closed while it applies.
- **Test.** `SteadyReaderTest` (long). Its case with a large receive buffer is expected to fail.
- **Cost.** A client with a small receive window keeps its response's memory at a lower rate than before.

The stress test was wrong too. A client's kernel opens its window only after most of its default buffer of 128 KiB is read, so no node can tell such a reader
from a stalled one. With the fix, those of 20 KB/s were still dropped, and with a buffer of 16 KiB none was, down to 8 KB/s. The test's steady readers now have
that buffer. Their sizes, rates and check are unchanged, and the node holds their responses longer.

## The readers were not steady

Seed 22 then failed in its third round again, in four of four runs on shared CPUs. The first guess, the timeout of 1 s, was wrong. A build that logged
its drops showed the rule of 5 s, with nothing sent by the kernel in that time. The 34 readers that were cut off had each slept for 2.3 to 8.9 s in place of 0.1 s:
they were virtual threads, and shared their carriers with the TLS work of over 1,000 other clients. On platform threads, with the same check, 99 of 99 downloads were complete.

## With TLS they still were not steady

Seed 2 failed in the same way in 4 of 8 runs on two to four shared CPUs. In both that logged the drop, the rule of 5 s applied with a closed window. Samples of the readers' stacks showed the cause:
between its request and the response, a reader consumes a TLS 1.3 session ticket, which takes the monitors of `NativePRNG` and of the context's session cache. Virtual threads waited for the same monitors,
and the reader that was cut off had been blocked there for 27 s. The steady readers now have a TLS context and a random generator of their own. Their sizes, rates and check are unchanged.

The strokes of 30 s and more in that round are the test's too: on two CPUs, its virtual threads waited for up to 55 s behind the handshakes of the crowds.
