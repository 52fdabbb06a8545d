# A denial without a reason ended the node

**Found** by an independent test of access rules, by a model. At a Hello the client got no answer, and at a Refresh the node exited.

**Cause.** `AccessRule.Denied` accepted null, and encoding the Close frame threw.

**Fix.** It substitutes a default reason.

**Cost.** None.

**Test.** `AccessTest.answersADenialWithoutAReason`.
