# Transactions of very many tiny writes ended a node

- **Found by** an independent test of memory limits with loads from the user docs, by a model.
- **Symptom.** Twelve concurrent transactions of 300,000 writes, or 30 whiteboard messages of 4 MB, ended a node of 1 GiB.
- **Cause.** The whiteboard decoded a whole transaction into a list. The host then held each operation and its undo entry as
  objects, at eight times their stored size.
- **Fix.** The whiteboard decodes one command at a time. `OperationList` keeps blocks of 64 operations encoded, and an undo log
  ends in a fork after 1,024 entries.
- **Cost.** Operations of a large transaction are decoded again at each access.
- **Test.** `LargeTransactionTest` and `HandlerMemoryTest`.
