# The worker of TypeScript objects

**Problem.** Whiteboards are built on Yjs, tldraw and their own TypeScript models, which are written for Cloudflare's API. The rules of its gates were known
only from memory.

**Method.** The behaviour tests were written first, and run on `workerd` 2027-01-01. One of 33 expectations was wrong: `get` accepts another namespace's id there.
A second guess was wrong about Tenure: an object with sockets hibernates only when memory is short, so the test ends the worker instead.

| Question | Options | Choice |
|---|---|---|
| The end of a transaction | `nextTick` after a microtask; one trailing immediate for a batch; a pair of immediates for each task | The pair. With the others, an application's own `nextTick`, or an I/O completion, falls on the wrong side of an event's commit. |
| Which object is running | A variable that each task sets; `AsyncLocalStorage` | The latter, because `crypto.subtle` and streams resume outside any task. |
| SQLite | `@sqlite.org/sqlite-wasm` 3.51.1, the last to declare Node 20; 3.55.0 | 3.55.0. The 3.51.1 package lacks its file for Node. 3.55.0 declares Node 22, passes all tests on 20, and loads in 61 ms. |
| Page deltas | A map of dirty pages, compared at commit; comparing in `xWrite` | In `xWrite`. Without cache spills, only COMMIT writes, so a rollback needs no code in the file system. |
| Cursors | Lazy, as on Cloudflare; complete | Complete, so no statement is open at a commit. It costs memory for large results. |
| Values | A prefix for Cloudflare's keys and a second API for raw bytes; one key space in which byte arrays are raw | One key space. Subscribers and the data of Java objects need no further API. The price is an escape for arrays with a certain header of 4 bytes. |
| Ids | A hash of the name, as on Cloudflare; the name itself | The name. `idFromString(id.toString())` must work without a table, and operators address objects by name. Ids of long names exceed 64 digits. |
| A refused `put` | Rejects; throws | Throws. Programs do not await writes, and would confirm one that was refused. |

**Real programs.** tldraw's sync template (5.7.0) ran unchanged. Its owner was killed and its disk deleted during a stream of pushes: 931 were acknowledged, and none of those was missing.
Its licence keeps it out of the tests. Cloudflare's chat demo kept its backlog through the same fault, without the disk's loss.
