# An adopted token was not replaced after an overlap

- **Found by** an independent test of [the order of tokens](move-restores-older-claims.md), by a model. No release had the bug.
- **Symptom.** A promoted hedge's writes kept an editor's claims, although the provider's last answer was a viewer's token.
- **Cause.** The hedge adopted a token that had been requested during its own request, and took it for the newer one.
- **Fix.** That overlap also causes one more request.
- **Test.** "requests one more token if the adopted one was requested during its own request" in `attempt.test.ts`.
