# Large replies on many objects ended a node

- **Found by** an independent test of memory limits with loads from the user docs, by a model.
- **Symptom.** Replies of 64 KiB on 100 objects caused an `OutOfMemoryError` in 8 s.
- **Cause.** Each object started a turn of up to 4 MiB after one shared check of the log's capacity.
- **Fix.** `TurnWindow` bounds the uncommitted output of a shard, and counts a started turn with its maximum. A turn ends at 256
  KiB.
- **Cost.** Objects wait in order for a commit once a 16th of the budget is uncommitted.
- **Test.** `ReplyMemoryTest`.
