# A monotonic erasure limit

## Problem

Whether a write was erased had to be inferred from three places. `Claim.deletedEpoch` also rose for an import and for a new cluster, and
`restore-backup` lowered it. A purge's limit was a key of the object's state. Loss reports said whether blobs without a head were old enough.
Eight expected failures showed the result: purged values came back as salvage when the head was lost, or when the draining node had no memory for the state.

## Options

| Option | Result |
|---|---|
| A generation id in records, blobs and messages | Not built. Every item already has an epoch, and applied work must outlive a generation. |
| A separate key for each name's limit | Not built. It is a third key that can be lost, and is not atomic with the tombstone. |
| The limit in the head, copied to the witness | Chosen. One CAS erases and records it, and either key is enough afterwards. |

An erasure writes the head, then the witness, and then lists the salvage. The opposite order of the first two would make the head look rolled back.
The cost is one GET and one PUT of the witness before the command returns.

The state keeps `purged` and `purged-times`, because a handler's request must be part of its transaction, and an export carries them.
A purge before a time that precedes all writes stores its limit only in the head. It used to add a record in some cases, after a search of the
salvage and the loss reports; that search (`PurgeLimits`) is deleted.

`HeadTransitions` checks every head write. A forced deletion has one path for unowned, lost, damaged and rolled-back heads, which replaced `HeadlessDeletion`.

## Wrong guesses

- **Raising the limit with the checkpoint of the request.** It passed the tests, but the limit then precedes the snapshot that replaces the purged records.
  A head lost in between would have its records erased, with no other source of the state. The limit now rises in the CAS that cuts the history.
  For the same reason, a drain takes no limit from the records that it salvages.
- **A request is a sequence.** A second request with a lower sequence and a later time was then finished by the running purge, whose limit lacked that time.
  A request is now a sequence and a limit, and is finished only by a purge that includes both.
- **The deleted epoch of an earlier witness is a limit.** A recovery by the earlier release left kept salvage below it. Only a head's is converted.

## What cannot be fixed

A tombstone of a release before format 4 has no applied work, and equals that of an object that applied nothing. So does a damaged chunk, for its own entries.
Refusing all that they might have held would refuse every new key, and lose undelivered messages. A repeat therefore applies to the new object.
`RecoveredOutboxTest` and `RepeatAfterDeletionTest` show that.
