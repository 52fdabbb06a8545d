# What `salvage --apply` repeated and omitted

**Found by** reading, and on real processes by an independent test of the known issues, by a model.

**Symptom.** The command applied a write that its client had resent, overwrote a newer value, and omitted messages, alarms, tasks and
the idempotency key, so that a later resend applied again. It also stored writes of an earlier schema version without a migration, and values over the size limit.

**Cause.** It had a replay of its own, which copied only the key operations.

**Fix.** The command and the object share `SalvageReplay`. The command also searches the history since the loss, at last while the
object is stopped, and applies nothing if a kept write would overwrite a newer change or has another schema version, unless `--force` is given. It never lets an append exceed the limit of a value. The release
indexes a wake-up for the alarms and messages.

**Cost.** One read of the history since the loss. An owner of the previous release still replays in the old way.

**Test.** `KeptSalvageTest`.
