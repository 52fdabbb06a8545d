# A stack overflow inside SQLite committed half of a b-tree change

- **Found by** an independent test.
- **Symptom.** After a handler's deep recursion, 35 of 60 databases were corrupt, and confirmed rows were missing. Five long `LIKE` patterns broke SQL for every object of a worker.
- **Cause.** SQLite runs as WebAssembly on the JavaScript stack. The `RangeError` unwound its frames, was treated as an SQL error, and left the shared heap and its stack pointer as they were.
- **Fix.** Any exception that is not SQLite's own ends the instance: its initial memory is restored, and transactions with writes cannot commit. A check of the stack precedes each operation, and recursion has `workerd`'s limits. A file that an earlier release wrote last is checked before use. See [the decision](../decisions/sqlite-interruptions.md).
- **Cost.** 1 to 3 µs for each operation. A `LIKE` pattern has up to 50 bytes. An earlier file is checked at each load until its first write, for up to 3 s.
- **Test.** `database.test.ts`, `object-store.test.ts`, and the scenario `limitRecursion`.
