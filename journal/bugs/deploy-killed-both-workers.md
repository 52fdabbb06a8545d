# A deploy killed the old and the new worker

- **Found by** an independent test.
- **Symptom.** With one object of 180 MB in a container of 2 GiB, both exceeded their limit, and other objects' requests failed.
- **Cause.** The versions shared one limit, and the old process keeps the memory of an object that has left it.
- **Fix.** Only the workers of one version share the limit. The node's budget still counts all.
- **Cost.** While two versions run, their workers can take twice the limit.
- **Test.** `deploy.test.ts`.
