# Each connected client decoded all unsaved writes once a second

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** With 1 MB left by an unload, a tab of another object blocked its main thread for 130 to 280 ms each second.
- **Cause.** The periodic adoption decoded the payloads of all corrections to find their headers.
- **Fix.** Only the reader of a locked queue decodes them. The JSON is still parsed.
- **Test.** `offline-store.test.ts`, "does not decode another principal's unsaved writes".
