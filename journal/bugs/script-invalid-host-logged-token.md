# An invalid `Host` put a token in the log

**Found by** an independent test.

**Symptom.** `Host: a:b` gave 500, and the log had the URL with its `?token=`.

**Cause.** Node.js quotes a URL that it cannot parse.

**Fix.** The worker refuses such a request with an error that has no URL. The first fix missed a `Host` with `@`, and the entry still answered 500, as it did to `TRACE` and `CONNECT`. All get 400.

**Cost.** None.

**Test.** `instance.test.ts`, "logs no token"; `extensions.test.ts`, "is a bad request".
