# `broadcast` ignored `except` beside `tag`

**Found by** an independent test.

**Symptom.** The excluded connection got the message.

**Cause.** The decoder chose between the two options.

**Fix.** The broadcast to a tag takes an excluded session.

**Cost.** None.

**Test.** `transactions.test.ts`, "is excepted from a broadcast to its tag".
