# A handler that ran again got the input that it had changed

**Found** by an independent test of the object API, by a model. A handler decoded its body in place and ran again for lack of memory. 51 of 66 confirmed uploads stored wrong bytes.

**Cause.** The handler received the array of the mailbox item, which runs again after a wait for memory or an abandoned turn. The same held for Sends, queries, plain messages, calls and their results, deliveries, history pages, task payloads and task results. A response body and a task result also stayed shared with the application while they waited for a commit.

**Fix.** Each run gets its own copy (`HandlerMemory.copyInput`), which counts against the handler's memory. Response bodies and task results of up to 8 MiB are copied when they are returned. A larger one is the host's by contract, as every response body was before: its copy could need hundreds of megabytes.

**Cost.** One more copy of each input and response. Its effect on throughput was not measured.

**Test.** `SharedArrayTest`.
