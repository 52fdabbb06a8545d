# Holds for consistent cuts

## Problem

`backup` and `export` read objects at different times. If a purge or deletion removed records in between, the cut had to infer
their messages from inboxes, outboxes and tombstone fingerprints, move the other ends forward, and wait for the logs again. Four
expected-failure tests in `ErasureDuringCutTest` showed that this does not converge under steady erasures, and that it missed a
message between two deleted objects in format 3. Each earlier fix had added one more inference, down to encoding "this name had one
epoch" in a tombstone's revision.

## Options

| Option | Verdict |
|---|---|
| More inference | A state does not name the targets of its removed messages, so a purging sender with several targets stays undecidable. |
| Erasures wait for the command | A deleted name would be unusable for as long as a backup takes. |
| Keep every replaced head | No ordering rule, but the reader must join several histories, and an object that purges each second keeps a snapshot for each. |
| **Keep the first replaced head** | One history for each object, one more LIST for each erasure, and one for each node and minute. Chosen (R20). |

Only the last was built. Positions now only go down, so the pass that raised them is gone, with its 12 rounds of log waits.

## Details that matter

- **The order is: commit the request, list the holds, checkpoint.** A head from before the listing can lack a write that was confirmed
  before the hold. So the purge of a running object cannot use the hook in `HistoryStore.writeHead`, which serves all deletions.
- **A former owner must not store its head.** Its CAS would fail, but its held head would already have capped the object. It reads the head first.
- **A held head drops its temporary snapshot,** because checkpoints delete those without a listing.
- **Expiry needs no clock for safety.** A node deletes the hold before anything ignores it, and the command checks at its end that the key
  exists. A repeated create could land late and bring the key back, so each attempt has a new id.
- **Without a hold the commands still work,** for read-only credentials, and fail only if they meet an erasure.

`tools/model/holds.pml` passes with 4.4 million states, and its ten mutations fail.

## Receipts

A removal from an outbox stores the position at which the target answered. It is a system key rather than a new operation, so
it needs no enabled format, and the previous release reads it.

Two wrong guesses. The target's last write is not enough: a reused name that skips a repeat has no write, so the answer carries the
current epoch. And a log that is complete as of the last wait can still lack a cause, because the other end's head is read later.
An old test caught that; only a closed log is final.

## Cost

An object that is erased during the run is included as of before the erasure, which can be some seconds earlier than the others.
Messages stay exact. A client's writes to it and then to another object need not.

## `export --at` and deleted senders

The command exited with 1 if a deleted object's message was applied after the time, because a tombstone cannot tell whether it was sent
before. No rerun could help, and it mistook imported senders for deleted ones. Moving the target forward would be wrong for a later send.
For a while it succeeded with a note, because the export lacks the sender's whole state anyway. That was wrong: a transfer between two accounts
vanished with exit code 0.

It fails again, and advises a later time or `--allow-incomplete`. The false alarms came from two minutes of tolerance between the sender's epoch and the time.
The epoch and the stamps come from one clock, so that is gone. A sender that was already open at the time, sent later and was deleted still counts:
only a send time in each outbox entry, call and inbox record could tell, which every message would pay for. For a deleted target the sender's outbox tells exactly.

## Deleted names in an export

A tombstone's applied work had no line, so the export removed the outbox entries that it covered, and lost its idempotency keys. It now has a line
with the usual fields and a type that no application can have. A line without `type` and `name` would have broken readers, and a second file would get lost.

## Replicas

A comparison with the original now overrides the signs of a torn copy, because S3 Replication keeps modification times. A replica that also keeps
the URL cannot be told from its original. Neither way to narrow that was built: nodes and commands may reach one store by different
endpoints, and a replication status header would also refuse a cluster that already runs on a promoted replica.

## Gaps for deleted senders

An import can return a message from behind more than 32 later epochs of its sender. The target now records a gap at each deletion of the
sender, as it does for a loss. Unbounded, that would grow with each reuse of a name, in an entry that every message stores again. It keeps 256.
Beyond that a bounded entry must forget.
