# `deleteAll` and `transaction` failed in a `TenureObject`'s handlers

**Found by** an independent test.

**Symptom.** Both always gave `handler_failed`.

**Cause.** `deleteAll` took the handler's savepoint for the application's, and a transaction started after the handler's task.

**Fix.** A handler is a section, whose task spans its nested sections until it has returned.

**Cost.** None.

**Test.** `transactions.test.ts`, "may use deleteAll, transaction and crypto.subtle".
