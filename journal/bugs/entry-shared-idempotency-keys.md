# Behind the entry, one user got another's stored answer

- **Found by** an independent test.
- **Symptom.** A second user with the same `Idempotency-Key` got the first one's answer without the access check, and his write was dropped.
- **Cause.** The node applied the header of a stub's request, under the anonymous principal.
- **Fix.** The host ignores the header in a stub's request. Scoping it by `Authorization` and cookies was rejected: an entry can identify users by anything, and a refreshed token would apply twice.
- **Cost.** An application that wants repeats to apply once behind its entry stores the keys itself.
- **Test.** `ScriptObjectTest.givesNoStoredAnswerToACallerOfTheEntry`.
