# The supplied nginx file dropped some request headers

- **Found by** an independent test.
- **Symptom.** A handler ran without `x_tenant` or `x.tenant`. Object names with U+0000 or several `..` segments got nginx's 400.
- **Cause.** nginx ignores such header names by default. It decodes and normalizes a path before it reads the configuration's rules or the headers.
- **Fix.** `ignore_invalid_headers off`. No setting affects the names, so the manual lists them.
- **Cost.** None.
- **Test.** `load-balancers.test.ts`.
