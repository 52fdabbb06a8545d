# Integrity checks stalled a worker after an upgrade

- **Found by** an independent test.
- **Symptom.** With 12 databases of 32 MB that 0.3.0 had written, an unrelated object waited 11.7 s after the deploy, and 8.4 s after a restart.
  With `--handler-timeout 2s`, a database of 130 MB ended its worker at each activation. So did an FTS5 table of 144 MB with the default timeout.
- **Cause.** The checks ran back to back inside the objects' handlers, and only a write marked a database as checked. FTS5's check overran the timeout, and its result was ignored.
- **Fix.** From 256 KiB, a check precedes the instance's first task, in a queue that pauses after 100 ms of checks. The watchdog does not count a check, which has its own timeout. The check skips virtual tables, but not the tables that store them.
  The unrelated object then waited 1.9 s and 2.2 s, and the last of the 12 reads 10.6 s and 10.3 s, in one run.
- **Failed attempt.** With a fixed pause of a quarter of the check, it waited 6.0 s, probably behind the states that the node was still sending. The pause now grows while the worker is busy.
- **Undone.** A transaction of its own stored the mark. An independent test showed that salvage counts it as a change of the database: after a declared loss and one read, a returning disk's SQL writes could never be applied, nor those that `restore-backup --replace` had kept.
- **Regression.** The queue first paused after each check, for about 5 iterations of the event loop. On a busy worker, an independent test saw 300 databases of 300 KB take 30.4 s instead of 1.6 s, and 54 of 500 reads fail. Short checks now share a pause: 1,000 reads ended after 5.0 s, in one run, in which the worker's other requests took up to 4.5 s.
- **Cost.** One check still occupies the worker for up to 3 s. A thread would avoid that, but needs a second SQLite instance within the worker's memory. The check recurs at each activation until an SQL write.
- **Open.** Another independent test activated 56 databases of 250,000 rows together, with node and worker on one CPU. In each burst, 18 or 19 requests failed after 30 s, also those without SQL.
  Without the queue none failed, but the worker's other objects waited 15 to 22 s instead of 3 to 12 s, and an earlier test on saturated CPUs had all of 12 requests fail. The queue stays. Remembering a passed check outside the file was not tried.
- **Test.** `instance.test.ts` and `database.test.ts`.
