# A `URL`, `Headers` or id was stored as `{}`

- **Found by** an independent test.
- **Symptom.** `put` succeeded, and the value was lost.
- **Cause.** Node implements those classes in JavaScript, so V8 copied only their public fields. Only RPC checked for that.
- **Fix.** The codec refuses instances of the web's and the runtime's classes for storage, attachments and RPC.
- **Cost.** A walk over each value. `workerd` can store `Headers`; the manual lists that.
- **Test.** The scenario `refuseHostObjects`.
