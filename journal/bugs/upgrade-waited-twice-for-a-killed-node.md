# An upgrade waited twice for the lease of a killed node of 0.2.0

- **Found by** an independent check of the earlier releases. The changelog was then changed in place of the code.
- **Symptom.** The new nodes started after two lease durations.
- **Cause.** A node checks the members again after it has raised the format, and that check had forgotten which leases had expired.
- **Fix.** It keeps them, and waits again only for a lease that is new or has changed.
- **Test.** `UpgradeScenarioTest.newNodeWaitsOnlyOnceForTheLeasesOfKilledNodes`.
