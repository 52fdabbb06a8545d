# Repeated failovers in the test kit quarantined an object

- **Found by** an independent test of the test kit, by a model.
- **Symptom.** After seven or eight calls of `forceFailover`, a healthy object answered `quarantined`.
- **Cause.** The kit killed the owner directly after its own `HEAD` request, before the record that ends that request was committed. Three
  such kills counted as three crashes of one request.
- **Fix.** The kit runs the cluster for 100 ms of simulated time before the kill.
- **Test.** `TestHostTest.takesNoFailoverForACrashOfTheLastRequest`.
