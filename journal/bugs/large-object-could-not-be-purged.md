# A large object could not be purged or restored

- **Found by** an independent test of the history commands, by a model.
- **Symptom.** With 42% of the node's memory budget in one object, a confirmed purge never finished, and `restore` failed.
- **Cause.** Both built an earlier state beside the current one.
- **Fix.** If that lacks memory, the owner stops the object, drops its state, and builds the earlier one in its place. The release
  removes the purge's request, or holds the restore, which then deletes all keys and writes them again.
- **Cost.** The object's requests wait meanwhile, and it starts a new epoch. Such a restore writes the whole state. If the
  second attempt of a purge fails too, that node does not stop the object again for a minute.
- **Test.** `LargeObjectHistoryTest`.
