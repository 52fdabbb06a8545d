# Writes that a foreign head lacked were dropped without a trace

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** A resident object's head was lost and recovered from a backup. 114 of 124 confirmed writes vanished, and
  `losses` was empty.
- **Cause.** The recovered head declares earlier epochs as lost, and the live owner accepted that as an explanation. It also
  ignored the records after its checkpoint. A drain took any head with another owner for a takeover. Neither kept the records.
- **Fix.** An owner whose log is still open accepts only a tombstone, or a successor of its own release, as an explanation.
  Otherwise it stores a report and the records that it holds, before its floor passes them. A drain does the same for the
  last epoch in its log. An idle release first reads the head, so that it meets a foreign one while it is still the owner.
- **What remains.** `salvage` does not list the records beside an imported head, which treats earlier epochs as deleted.
- **Cost.** None: that read replaces one of `cluster.json`.
- **Test.** `ReplacedHeadTest`.
