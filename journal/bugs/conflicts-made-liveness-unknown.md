# Spurious conflicts made a dead node's state unknown

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** With spurious 409 and 412 at a rate of 0.3 each, `give-up-disk` refused a dead disk.
- **Cause.** The probe that shows that the bucket accepts writes counted one conflict as a failure.
- **Fix.** It makes up to five attempts while the answer is a conflict.
- **Cost.** Up to four more requests for each poll.
- **Test.** `ProbeWriteTest`.
