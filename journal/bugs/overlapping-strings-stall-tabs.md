# Strings with common writes stall tabs

The fault simulation with `resume` strings found both. They were not tried in a browser, and no fix was tried.

| Seed | Cause | Expected failure in `offline-store.test.ts` |
|---|---|---|
| 305 | A page has a held, shorter copy of a queue whose record is pending. It waits for that record, and cannot load it, because a page has one copy of each queue. | "sends an ended tab's writes although a shorter copy of them is held" |
| 249 | Without Web Locks, one lock has the first and the third queue of a string, and a running tab has the second. Only that tab can load them. Another tab acquires their lease at each poll, finds that it lacks the second queue, and keeps the lease. | "sends a string of which another tab has resumed the middle" |

Some seeds do not end for minutes, such as 174. A profile of one showed the harness, not the library: fake-indexeddb polls for each closed connection until the whole database is idle, and those polls accumulate.
