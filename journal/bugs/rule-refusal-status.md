# An access rule's refusal was always a final bad request

**Found** by an independent test of access rules, by a model. A `RefusedException` with status 503 closed a client for good, and one with 403 left its mirrors readable.

**Cause.** The gateway mapped every refusal to `bad_request`.

**Fix.** `AccessErrors` selects the host's code by the status.

**Cost.** None.

**Test.** `AccessTest.letsAClientRetryWhenTheRuleReportsAnOutage`.
