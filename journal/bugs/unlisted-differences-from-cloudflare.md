# Programs for Cloudflare met differences that the manual did not list

- **Found by** an independent test.
- **Symptom.** Headers were Latin-1, `Content-Encoding` was not applied, and a stub ignored its signal. Double-quoted strings, `DELETE ... LIMIT`, an `alarm` field, an empty body with 204, `using`, and a path with `%` failed.
- **Cause.** The runtime inherited Node's and the WebAssembly build's behaviour wherever no test compared it with `workerd`.
- **Fix.** Each behaves as there. `LIMIT` is translated to a subquery for rowids. V8's format version 16 is stored as 15; no available Node.js writes it, so that is untested. The manual lists what remains.
- **Cost.** A program that compresses a body itself needs `encodeBody: 'manual'`.
- **Test.** `http-scenarios.ts` and `sql-scenarios.ts`, on both runtimes.
