# A script's object grew until no worker would load it

- **Found by** an independent test.
- **Symptom.** Every write up to 222 MB was confirmed. After a deploy, every request got 500, also one that would delete rows.
- **Cause.** Only the activation compared the state with half of the workers' limit.
- **Fix.** The worker refuses a `put` beyond that, and gives SQLite the remaining room as `max_page_count`.
- **Cost.** The limit is reached up to 2 MiB earlier. If keys have taken the room of free pages, a commit that reuses those resets the object. The first fix counted free pages, so an emptied object refused keys.
- **Test.** `object-store.test.ts`.
