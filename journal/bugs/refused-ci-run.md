# A failed CI run did not say what had failed

- **Found by** continuous integration.
- **Symptom.** A run failed, and its output ended with node logs.
- **Cause.** The scenario's steps show `conflict-runs` with "2 epochs changed", and the logs no revocation before its kill. That
  commit had a new placement planner, and a check that allowed no handover at all, so two handovers are the likely cause. Neither
  change is in this release. The report printed logs last, and only Surefire's failures after them.
- **Fix.** `.ci/run` keeps the output of each step, and ends with the failed steps, tests, scenarios, seeds and violations. A
  skipped test fails it.
- **Cost.** None.
- **Test.** None: it is the test script itself. It was tried with a failing and with a skipping step.
