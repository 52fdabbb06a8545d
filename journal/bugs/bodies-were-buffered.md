# A large response ended its worker, and a disconnect did not stop a producer

- **Found by** an independent test with Cloudflare projects, by a model.
- **Symptom.** A response of 800 MiB from the entry ended a worker of 512 MiB, which closed the sockets of 12 of 20 unrelated boards. The producer of server-sent events kept writing for over 4 minutes after its client had left.
- **Cause.** The worker read each body whole before it checked its size, and nothing could cancel that read.
- **Fix.** [Streamed bodies](../decisions/streamed-bodies.md). Where a body still has to be read whole, its size is checked after each chunk, and a response has 60 s.
- **Test.** `streams.test.ts`: "a disconnect stops the producer", "a client that does not read stops the producer", and "a body that does not fit in the worker is refused when it is read whole".
