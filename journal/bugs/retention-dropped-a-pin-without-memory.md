# A retention dropped a pinned state when memory was short

- **Found by** an independent test of the history commands, by a model.
- **Symptom.** With a state of 110 MiB and a heap of 384 MiB, the retention passed a pin, and the pinned state was gone.
- **Cause.** `HistoryRewriter` took every failure but damage, including "no memory", for "the position is not in the history".
- **Fix.** Only that answer drops a pin. After any other failure the checkpoint cuts nothing.
- **Cost.** While a second copy of the state does not fit, the node keeps the whole history. `collect --retention` can cut it.
- **Test.** `HistoryRewriterTest.retentionFailsIfAPinnedStateDoesNotFitInMemory`.
