# The supplied balancer files applied a GET twice

- **Found by** an independent test.
- **Symptom.** When a node died, about a third of the running increments got 200 and were applied twice.
- **Cause.** Both files repeated a GET, in which a TypeScript program may write.
- **Fix.** They repeat no request that was sent.
- **Cost.** A Java application's GET also fails if its node dies, and its client must repeat it.
- **Test.** `load-balancers.test.ts`.
