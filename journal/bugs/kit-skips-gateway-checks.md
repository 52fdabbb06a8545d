# The test kit accepted requests that a node refuses

**Found** by an independent test of the test kit, by a model. It took a body of 5 MiB and a long idempotency key, ignored a token in the request, and passed on the exceptions of an access rule.

**Cause.** The kit bypasses the gateway, and repeated only some of its steps.

**Fix.** It checks those limits, and shares the lookup of the token and the errors of a rule with the gateway.

**Cost.** None.

**Test.** `CallFailureTest`.
