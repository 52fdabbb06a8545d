# `salvage --apply --force` failed after a retention or an import

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** No command applied a kept put, delete, alarm or pin once the history started after the loss.
- **Cause.** The search for newer writes failed on the expired history, and `--force` only changed the message.
- **Fix.** A forced search starts where the history does. After an import it needs no `--force`: the imported records count as written
  at the exported position, so they conflict only with earlier writes.
- **Cost.** The records of such an import are read twice.
- **Tests.** `OldSalvageTest`.
