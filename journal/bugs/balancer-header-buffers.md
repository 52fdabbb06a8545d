# Balancers failed requests with legal headers

**Found by** an independent test of the client libraries, by a model.

**Symptom.** Behind nginx, a response header of 4.5 kB turned an applied write into 503. HAProxy failed at 17 kB.

**Cause.** Both files kept the default buffer sizes.

**Fix.** Both use buffers of 64 KiB, and HAProxy accepts 4,096 headers.

**Cost.** More memory for each active connection in the balancer; not measured.

**Test.** `load-balancers.test.ts`, "passes 32 kB in N headers both ways".
