# Mirrors outlived a refusal or a subscription

- **Found by** an independent test, by a model.
- **Symptom.** The Java client kept its mirrors after `onOpen` had refused with `not_found`. In a browser, each new token extended the stored mirror of a prefix that was no longer subscribed.
- **Cause.** Java listed the codes that revoke access, where TypeScript lists those that do not. The store renewed every mirror that it had loaded.
- **Fix.** Both libraries have the same list, and only a synced mirror is renewed.
- **Tests.** The conformance trace "an application's refusal with a code that the host uses too"; `offline-store.test.ts`, "a later token does not extend".
