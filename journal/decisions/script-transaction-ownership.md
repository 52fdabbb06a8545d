# What a script's transaction owns

**Problem.** An independent test lost confirmed writes without a fault: code that Node.js had resumed wrote into another request's open `storage.transaction`, which
rolled back. The input gate wrapped timers, `fetch` and `crypto.subtle`, and nothing else. Output was kept apart from writes, so it survived rollbacks and lost its order.

## Holding back a continuation

| Option | Result |
|---|---|
| Wrap more APIs | Six more sources were known. The next one would lose writes again. |
| Let the bundler lower `await` to `then` | Not tried: esbuild cannot lower top-level `await`, which applications may use. |
| Intercept Node's callbacks with `async_hooks` | Not tried: a hook cannot delay a callback, each kind of resource keeps it in another field, and `WebAssembly.compile` has none. |
| Only detect foreign code, and fail it | Safe, but a request that compresses a document would fail whenever another rolled back. |
| Make every `await` call `then` | **Chosen.** `await` skips `then` only if a promise's `constructor` is the intrinsic, so that property and the global become an alias of it. |

Each reaction carries its event and section. One that would run outside a task of its object becomes a task. An `await` of a settled promise costs 1.3 to 1.4 µs instead of 0.4
on Node.js 20, and 0.3 to 0.4 instead of 0.1 on 26. Reading a request and a response takes 108 to 112 µs instead of 94 to 100 on 20 (CPU time, three alternating runs on a loaded machine).

Two kinds of code cannot be held back: a plain callback of Node.js, and a reaction that the transaction itself has woken, because the transaction may be waiting for it.
The gate notes when such code uses storage or output, and a rollback then resets the object. Failing only that code's request would not do: other requests may be
awaiting it, as with a batched flush. A `TenureObject` handler may await only storage, so what it wakes always waits for its end.

## Smaller choices

| Question | Choice |
|---|---|
| `crypto.subtle` | The task is suspended, and no other starts. Cloudflare computes it synchronously, and programs rely on that. |
| `blockConcurrencyWhile(() => this.ready)`, where the same event has started `ready` | Its reactions may run, or the gate would have turned a working program into a deadlock. |
| Socket output in a rolled-back `transactionSync` | Dropped, although Cloudflare sends it: it may describe the writes. Calls still leave, as there. |
| Where SQL pages go in a commit | First. SQLite writes them last, and a write after a `close` keeps the earlier changes from that socket. |
| Backpressure | The worker asks for the release of every quarter of a window, with the message that `storage.sync()` uses, so older nodes need nothing new. |
| A response that the node may refuse | It is a commit of its own. The worker cannot check it before the writes, since the handler makes it after them. |
| A client's window of replies | The node reserves the largest outcome for each write in the worker. Skipping the check for an applied write would let the window reach three times its limit. |

**Wrong guess.** The first test of revocations passed whatever the socket received, because a client drops its mirrors when it is closed. It now records the changes.
