# A deletion dropped its request's compressed response

- **Found by** an independent test. No release had it.
- **Symptom.** A request that called `deleteObject` and returned a body with a `Content-Encoding` got `outcome_unknown`.
- **Cause.** The compression ended in a later task, and no commit follows a deletion.
- **Fix.** Beside a pending deletion, the body is compressed synchronously.
- **Cost.** That compression blocks the worker.
- **Test.** `instance.test.ts`.
