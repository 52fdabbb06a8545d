# `salvage --apply` ended a node

- **Found by** a review of the code, and reproduced on a real node with prepared salvage, both by models.
- **Symptom.** An object had 300 salvaged writes of 1 MB. The command ended its node, whose heap was 256 MiB.
- **Cause.** The owner decoded and kept all of them without a reservation.
- **Fix.** `SalvageLoad` reserves their memory as it reads. If they do not fit, it measures the rest, waits for the total, and otherwise refuses with both sizes. The writes stay kept.
- **Cost.** Such salvage needs a larger heap, because the edit is atomic and is not paged. The estimate can refuse writes that would have fit, and counts applied ones too.
- **Tests.** `SalvageMemoryTest` and `LargeSalvageTest.survivesApplyingTheSalvage` (long).
