# A drain dropped the earlier epochs of a lost head

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** An object was released and opened again on one node. Then its head was lost and the node crashed. After `restore-backup` and
  `salvage --apply` it lacked the writes of the earlier epoch, although the log still had them.
- **Cause.** The drain knew only an object's last position, and fetched the tail of that epoch.
- **Fix.** It salvages each epoch that the head lacks. It leaves out those before a [break in the sequence](drain-salvaged-deleted-object.md).
- **Cost.** A drain reads the position of every record, in the background.
- **Test.** `DrainSalvageTest`.
