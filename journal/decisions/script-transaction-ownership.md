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

The first version stopped there, and a second independent test found what it had missed:

| Code | First version | Now |
|---|---|---|
| A stream's `write`, `pull` or `transform`, and `setImmediate` | Ran outside a task, so other events came between its `await get` and its `put`: 360 of 400 increments were kept. | Waits for a task, like a reaction. |
| Any other callback of Node.js | The same, and a transaction that committed overwrote its write. | Its first use of storage starts a task. It cannot wait, so that use throws inside another event's section. |
| A reaction that a transaction has woken | Joined the transaction, whose rollback then reset the object. | Waits for its end, unless the transaction is left waiting without a timer or call of its own. |

Code that still joins a transaction, and uses storage or output, makes a rollback reset the object. Failing only that code's request would not do: other requests may be
awaiting it, as with a batched flush. A `TenureObject` handler may await only storage, so what it wakes always waits for its end.

## Smaller choices

| Question | Choice |
|---|---|
| `crypto.subtle` and `WebAssembly` | No other task starts, because Cloudflare computes them synchronously. The transaction still ends, except in a handler that awaits them: at first it did not, and a loop that hashed and stored chunks hit the limit of 12 MiB. |
| A section that awaits earlier work of its own event, such as a stream's pipe | Those reactions may run, in a transaction only while it waits for no timer or call. Holding them back from every transaction made an import of a compressed body deadlock, as it does on `workerd`. |
| Socket output in a rolled-back `transactionSync` | Dropped, although Cloudflare sends it: it may describe the writes. Calls still leave, as there. |
| Where SQL pages go in a commit | First. SQLite writes them last, and a write after a `close` keeps the earlier changes from that socket. |
| Backpressure | The worker asks for the release of every quarter of a window, with the message that `storage.sync()` uses, so older nodes need nothing new. |
| A response that the node may refuse | It is a commit of its own. The worker cannot check it before the writes, since the handler makes it after them. |
| A client's window of replies | The node reserves the largest outcome for each write in the worker. Skipping the check for an applied write would let the window reach three times its limit. |

**Wrong guess.** The first test of revocations passed whatever the socket received, because a client drops its mirrors when it is closed. It now records the changes.
