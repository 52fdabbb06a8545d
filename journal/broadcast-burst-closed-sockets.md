# Large broadcasts closed healthy sockets

- **Found by** an independent test of the limits, by a model.
- **How it showed.** A transaction broadcast 60 MB, of the 64 MiB that it may send. Sockets on the owner closed with `slow_reader` before their first message.
- **Cause.** A commit appends all of its output before any socket writes. A socket that is not blocked had an allowance of 32 MiB for that, beside the limit of 16 MiB.
- **Fix.** The allowance includes a transaction's 64 MiB of messages. A blocked socket still closes at 16 MiB.
- **Test.** `BroadcastBurstTest`.
- **Cost.** A feed can hold 64 MiB more, within the sockets' share of the memory budget.
