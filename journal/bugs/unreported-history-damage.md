# Damaged history raised no alert

**Found.** An independent test of the operator's tools, by a model. A history read answered `corrupt_data`, with no
event and no log line.

**Cause.** Only activations reported damage.

**Fix.** The owner logs the key and counts `history_damaged`, which `TenureDamagedData` matches.

**Cost.** None.

**Test.** `ActivationScenarioTest.reportsDamageThatAHistoryReadMeets`.
