# Send times of deleted senders

`export --at T` exits with 1 if a target applied a message after T whose sender has since been deleted, unless the sender's epoch began after T.
The deletion has erased the only record of the send, so a message in transit at T and a later one leave the same bucket. The report errs on the safe side, and `--allow-incomplete` accepts it.

| Option | Verdict |
|---|---|
| The send time in the peer message and the inbox entry | Exact, but a new peer protocol and more bytes in each message's record |
| The time as the outbox id | It ends the inbox's ranges of consecutive ids, which doubles its entries |
| The tombstone keeps the times of the last sends | A read of the history in each deletion, and activity of an erased object stays in the bucket. It covers only the last sends. |

None is implemented.
