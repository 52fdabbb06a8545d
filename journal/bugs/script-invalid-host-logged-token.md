# An invalid `Host` put a token in the log

**Found by** an independent test.

**Symptom.** `Host: a:b` gave 500, and the log had the URL with its `?token=`.

**Cause.** Node.js quotes a URL that it cannot parse.

**Fix.** The worker refuses such a request with an error that has no URL.

**Cost.** None.

**Test.** `instance.test.ts`, "logs no token".
