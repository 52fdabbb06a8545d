# A growing object was quarantined below its write limit

- **Found by** an independent test.
- **Symptom.** With `--worker-memory 256MiB`, even reads answered `quarantined` at 110 MB.
- **Cause.** The memory guard counted the runtime's own 22 MB against the half that one object may take.
- **Fix.** It allows 32 MiB for the runtime.
- **Cost.** A leaking object is found 32 MiB later.
- **Test.** `memory-guard.test.ts`.
