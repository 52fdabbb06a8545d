# An alarm that never settled blocked all later ones

**Found by** an independent test.

**Symptom.** By reading: the object stayed in memory, and its alarm never ran again.

**Cause.** Nothing limited an alarm's duration.

**Fix.** After 15 minutes, as on Cloudflare, the instance ends and the alarm is retried.

**Cost.** None.

**Test.** `instance.test.ts`.
