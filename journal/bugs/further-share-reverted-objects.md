# A share for further code took objects back to older code

- **Found by** an independent test.
- **Symptom.** With version 2 on all objects, `build --base running.zip --percent 10` ran version 1 on 48 of 50, without a warning.
- **Cause.** The build dropped the base's candidate, which is right only for another share of the same code.
- **Fix.** It refuses other code on a smaller share. Promoting the candidate was rejected, because it would also replace the entry and the assets.
- **Cost.** One more deploy, without `--base`, ends a rollout.
- **Test.** `deploy.test.ts`.
