# An unload dropped all unsaved writes above 1 MiB

- **Found by** a review of the code, by a model.
- **Symptom.** With over 1 MiB of unsaved writes, none went to `localStorage`.
- **Cause.** The limit was applied to the whole list.
- **Fix.** The longest prefix within the limit is stored, so the writes keep their order and have no gap.
- **Tests.** `offline-store.test.ts`, "keeps the first mebibyte".
