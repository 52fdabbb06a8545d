# A salvaged removal deleted another outbox entry

- **Found by** reading, in an independent test of the operator's tools, by a model. A simulation reproduced it.
- **Symptom.** Salvage with a gap brought the removal of an outbox entry without its addition. Applying it removed a newer message
  with the same id, which was never delivered.
- **Cause.** Outbox ids are given out again after a loss. An id without a stored mapping was taken for that of a surviving entry.
- **Fix.** After a gap, every salvaged addition stores its id, and a write that removes an id without a mapping is skipped like a repeat.
- **Cost.** If such an id was right, its message is sent again, which the target skips, or its task runs again, and that result
  applies in place of the salvaged one.
- **Test.** `SalvagedOutboxRemovalTest`.
