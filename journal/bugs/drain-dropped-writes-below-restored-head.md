# A drain dropped writes when a missing head was put back

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A head with five writes was missing, and the empty object confirmed three writes. Its owner crashed, and the head was put back.
  The drain reported a loss, salvaged nothing and deleted the log.
- **Cause.** It skipped the sequences up to the surviving one in every epoch, although a history that starts again repeats them.
  If those sequences were older than the head's epoch table, neither the drain nor a running owner noticed the loss.
- **Fix.** The drain salvages each epoch after the surviving one whole. `Head.findUnexplainedLoss` reports a write whose epoch is within the table's
  range and whose sequence is before it.
- **Cost.** In the second case, the report gives 0.0 as the surviving position.
- **Tests.** `DrainSalvageTest`, the two tests that end in `HeadIsPutBack`.
