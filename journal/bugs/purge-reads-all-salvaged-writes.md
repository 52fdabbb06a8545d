# A purge before a time read all salvaged writes into memory

- **Found by** a review of the code, and reproduced on a real node with prepared salvage, both by models.
- **Symptom.** An object had 300 salvaged writes of 1 MB. `purge --before TIME` ended its node, whose heap was 256 MiB.
- **Cause.** `PurgeLimits.findLimits` decoded and kept all of them without a reservation, although it needs only their positions and times.
- **Fix.** It keeps one position and time for each segment. There is no cost.
- **Test.** `LargeSalvageTest` (long).
