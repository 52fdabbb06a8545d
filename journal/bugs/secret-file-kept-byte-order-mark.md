# A secret's file kept its byte order mark and blank lines

- **Found by** an independent test, by a model.
- **Symptom.** The application got another secret than the file showed. A token was refused without the name of its file.
- **Cause.** Only one final line break was removed.
- **Fix.** The mark and the line breaks at both ends are removed, and both errors name the file.
- **Cost.** A secret that relied on such characters changes.
- **Tests.** `NodeOptionsTest.readsASecretFileWithoutItsByteOrderMarkAndBlankLines` and `namesAnInvalidTokenFile`.
