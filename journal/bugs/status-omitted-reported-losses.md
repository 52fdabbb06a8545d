# status omitted reported losses

**Found.** A lead from a model, confirmed by a test. `status` printed "No loss is declared" while `losses` listed a
loss that a node had reported.

**Cause.** The status listed `losses/`, but read only the records of logs and skipped `losses/reported/`.

**Fix.** It counts the reports of nodes and clients. `status`, its JSON and the admin page show the count. "No loss is
declared" needs a count of 0, so it is also absent through a node of an earlier release, which sends no count.

**Cost.** None: the count comes from the same listing.

**Test.** `ReportedLossStatusTest`, and `StatusReportTest.excludesNoLossIfAnEarlierReleaseOmitsTheReportCount`.
