# Awaiting `crypto.subtle` lost updates

**Found by** an independent test.

**Symptom.** A read, a digest and a write kept 40 of 200 increments, and all on Cloudflare.

**Cause.** The gate treated the computation as I/O, and admitted other events.

**Fix.** No other event runs until the computation has finished.

**Cost.** One object's events no longer overlap their cryptography.

**Test.** `transactions.test.ts`, "admits no event while an object awaits".
