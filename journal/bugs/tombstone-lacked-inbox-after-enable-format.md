# A tombstone lacked its inbox just after `enable-format 4`

- **Found by** a reading of the backup commands, by a model.
- **Symptom.** For up to a third of a lease, a deletion kept no inbox. A backup or export read format 4 in `cluster.json`, and took that tombstone for one without messages.
- **Cause.** Nodes poll the enabled format.
- **Fix.** A node that knows only a lower format reads `cluster.json` before it builds a tombstone.
- **Cost.** One GET for each deletion before format 4.
- **Fixed later.** A deletion [waits for the format](../decisions/format-on-first-use.md) that it needs.
- **Tests.** `RepeatAfterDeletionTest.keepsTheInboxInATombstoneBeforeTheNodesHavePolledTheEnabledFormat`.
  `keepsTheInboxIfTheFormatIsEnabledDuringTheDeletion` now passes.
