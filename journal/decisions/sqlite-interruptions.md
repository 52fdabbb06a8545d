# Exceptions that unwind SQLite

**Problem.** One WebAssembly instance serves all databases of a worker. A stack overflow or a trap leaves its b-trees, its allocator and its stack pointer in any state.
An independent test corrupted 35 of 60 databases with a recursive handler.

| Question | Options | Choice |
|---|---|---|
| What to discard | An instance for each database; the worker; the shared instance | The shared instance. An instance has at least 8 MiB, and a worker's end fails every running request. |
| How to replace it | Instantiate again; restore the initial memory | Restore it. The package instantiates asynchronously, and `sql.exec` is synchronous. |
| Other databases | Reset their objects; open them again | Open them again, with their pragmas and last rowid. Only one with uncommitted writes is reset. |
| Limits | All of `workerd`'s; those that bound recursion | The latter: `LIKE` patterns, expression depth and compound selects. The trigger depth of 10 was set at first, but triggers use no stack, and it made a stored chain of 15 cascading rows undeletable. Its limits on lengths, columns and parameters would make stored rows unreadable and break working programs, for no safety. A stored schema beyond the new limits opens without them, and its longest pattern stays allowed. |
| Files that are damaged already | Wait for `SQLITE_CORRUPT`; `quick_check`; `integrity_check` | `integrity_check`. Of 7 files that the earlier worker damaged in one run, 4 had only a wrong index, which causes no error. It stops after 3 s, so that a large file does not trip the watchdog; damage beyond that point is missed. |
| When to check | At each load; once | Until the first write. The header's application id repeats the change counter, which an earlier worker increments alone, so a rollback of the bundle causes another check. A mark without a write of the application blocked salvage; see [the stall](../bugs/integrity-checks-stalled-worker.md). |

**The check of the stack.** A call with many arguments makes V8 test for that much stack, so that deep recursion fails before an operation, as on `workerd`.
The first version reserved 64 KiB everywhere, because V8 needs 40 KiB to compile a function. The guess was 2 µs, and it cost about 8.
Frequent operations now reserve 8 KiB, an overflow that this misses prevents the commit, and SQL reserves 64 KiB after the worker's first interruption.

CPU time in µs for one operation and its commit, in the worker's store alone, three alternating runs on a shared machine:

| | Before | 64 KiB | 8 KiB |
|---|---|---|---|
| SQL write | 17.8 to 20.0 | 26.6 to 32.3 | 18.8 to 22.3 |
| SQL read | 3.1 to 3.9 | 11.2 to 14.3 | 4.7 to 6.5 |
| `put` of a string | 0.8 to 1.3 | 7.3 to 11.0 | 1.8 to 2.7 |
| `put` of an object | 6.7 to 8.5 | 13.5 to 17.5 | 8.4 to 9.3 |

**The blind spot.** `random-programs.test.ts` ran on `c1523f93`, with only the accessor for pages added. All of 100 programs failed. Each had deliveries that were rolled back
and content that differed, as by a typed array's buffer. Events saw another's transaction after `AbortSignal.timeout`, compression, `node:zlib`, blobs and Node's timers.
In at least 8 programs the node's pages differed from the worker's, and `integrity_check` failed too. Those two kinds vanished when only the stale read-only flag was removed.
