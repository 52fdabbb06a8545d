# Programs met Node.js's behaviour where Cloudflare's differs

- **Found by** independent tests against workerd, by models.
- **Symptoms and causes.**
  - Dates and SQL's `localtime` followed the machine, because a worker inherited `TZ`.
  - A timer of over 2^31 ms fired at once.
  - `fetch` failed on status 999, a Cyrillic reason, 20 kB of headers, an unsolicited 100, port 10080, credentials in the URL and a forwarded offer of h2c, because Node's `fetch` follows a browser's rules.
    It also gave up an address after 250 ms, so one lost SYN failed a host with both A and AAAA records.
  - A stub returned a redirect instead of following it, and the gateway replaced the length of a response to `HEAD` with 0.
- **Fix.** Workers get `TZ=UTC` and a fixed locale, and `process.env` is a plain object, so that a variable `TZ` changes nothing. A long delay is a repeating timer of equal steps.
  `fetch` uses `node:http`, and shares its redirects with stubs and `env.ASSETS`.
- **Tests.** `behaviour.test.ts`, which runs on both workerd and Tenure, and `entry.test.ts`. The lost SYN has no test in the repository, because it needs a network namespace with its own hosts file.
