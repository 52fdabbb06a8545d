# status threw against a node of release 0.1.0

**Found.** An independent test of the operator's tools, by a model. The command ended with a stack trace.

**Cause.** That release's report has no `health`.

**Fix.** The command names the cause, and the two ways to get a report.

**Cost.** None.

**Test.** `StatusReportTest.explainsTheReportOfTheFirstRelease`.
