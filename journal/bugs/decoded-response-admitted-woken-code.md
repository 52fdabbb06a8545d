# Decoding a call's response let woken code into a transaction

- **Found by** an independent test, on real nodes. 0.3.0 lost the update instead.
- **Symptom.** A transaction read, woke a writer, and made two slow calls with gzip responses. The object was reset.
- **Cause.** The call stopped counting as pending before its body was decoded. The first decoding started the grace period, and the second found it over.
- **Fix.** The decoding is gated I/O too.
- **Test.** `transactions.test.ts`, "loses no update: compressedCalls".
