# A salvaged message that was too old

**Found by** reading, and on real processes by an independent test of the known issues, by a model.

**Symptom.** A write that sent a message was lost without a declaration, and salvaged 34 epochs later. It was listed as `APPLIED`,
and its message never arrived.

**Cause.** A target keeps 32 ranges of applied messages for a sender, and beyond those only the gaps that declared losses had left.

**Fix.** Only a takeover can lose a write unnoticed, so every takeover of the sender or the target now leaves a gap. The head has
the time of the last one, or the epoch that it ended if that is higher. A target that still cannot judge its own lost receipt keeps it for the operator.

**What remains.** There is no gap if the previous release received the next message, or took over an epoch that was more than 10 s
ahead of its clock. After 32 more epochs such a message is skipped, with the event `salvaged_message_skipped`.

**Cost.** Two positions for each failover and sender, in an entry that each message rewrites. While an epoch is ahead of the clock, its
object's takeovers count as recent for that much longer, so two of them cause a probation.

**Test.** `SalvagedMessageTest`.
