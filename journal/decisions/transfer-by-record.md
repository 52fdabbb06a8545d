# Transfer by record: the rules, before the code

**Status.** Modelled, not built. R19 in [the protocol](../../docs/internals/protocol.md) is still what runs.

## Problem

A move stops its object for a head CAS and a witness CAS. A zone's clean restart makes those compete with tens of thousands of other
writes, and on 60 machines the slowest write took 12.5 s. A prototype without fault handling let one record in the source's log decide the
move, and cut a simulated drain's slowest write from 2.7 s to 45 ms. Its model had six rules, and no witnesses, heirs, losses, deletions,
backups, blobs or second move. With those there are thirteen.

## Rules

The *source* runs epoch `e`. The *transfer head* is the source's last head with its tail, naming the *target* in epoch `e + 1`.

| Rule | |
|---|---|
| T1, when | The source stops only while a witnessed head names its epoch, its queue of head writes is empty, and no staged record awaits its publication. It waits for that while the object still runs. So no CAS, purge or held head of the source follows the record. |
| T2, record | It commits a *transfer record*: a stop record (R23) with the whole object key, the target and the last position. The new epoch is always `e + 1`. The notice, with the last head and the tail, leaves after that commit. |
| T3, offer | The target starts only if it holds the offer for `e + 1`, and from the head in the notice. Its start, any claim of the object and its denial of the object to a search (R18) each end the offer. |
| T4, lease | Until its claim is witnessed, the target serves only while the source's lease would last without a renewal. The notice states the remaining time, which the target counts from its own last message to the source. |
| T5, claim | The target's first head write is the transfer head and its witness. If another node was first, and the head names the target in `e + 1`, it continues from that stored head. Any other head fences it. |
| T6, readers | Whoever would replace a head whose log is closed looks for the record of that head's epoch first, before it considers an heir. If there is one, it writes the transfer head, and starts again. An heir does not inherit. |
| T7, source | The source never claims that head again. It redirects requests, counts as holding the object in a search, and writes the transfer head if the target does not. It accepts no offer of the object until then. |
| T8, floor | The source's floor stays below its tail and the record until the witness has `e + 1`. |
| T9, source's drain | A record counts as a tail: the drain ends only after the transfer head and its witness. Beside a damaged head it raises the witness to the target and `e + 1`. |
| T10, target's drain | A log with records is not drained while the witness precedes their epoch. Its first record names the source, so that the drain can tell this from a rollback. |
| T11, reserved epoch | No other history continues in `e + 1`. An heir's epoch is at least `e + 2`. Whoever ends an owner whose log is not COMPLETE, and has no record, counts `e + 1` as used: the loss entry or the tombstone covers it. |
| T12, cuts | A backup or export follows a record also in an open log. It reads the head again after each log that it had not read yet. |
| T13, blobs | The target uploads, reserves and deletes no blob of its state until T5 is done. |

## Models

`bin/model-check` runs all three. Each rule has at least one mutation that fails, 37 in all.

| Model | Covers | States in CI |
|---|---|---|
| `transfer.pml` | Three nodes, two moves, two failures, late CASes | 0.8 million |
| with `HEIRS` | Either log names an heir | 1.1 million |
| with `LOSSES` | A log loses its record or stays blocked; forced deletion | 1.8 million |
| with `DAMAGE` | A lost or rolled-back head or witness, and the search for an owner; one move | 1.9 million |
| `transfer-cut.pml` | A backup, rising floors, and a purge on each side | 0.5 million |
| `transfer-blobs.pml` | Flushes, merges, reservations, collections and staged records | 2,243 |

`--large` adds an epoch, a second write, a second move beside damage, and heirs beside losses or damage (17 million states). Losses and damage are not combined, one reader acts at a time, and no model checks liveness or
the delivery of salvage. The duration in T4 is a flag there, not a clock.

## Counterexamples

Each is a mutation now; `bin/model-check fail MODEL -DMUTATION=NAME`, with the option in its comment, prints it.

- **A declared loss can take the record** (`TARGET_IGNORES_LEASE`). The source's disks are lost while the target runs unclaimed. A third node then claims the old head, and both confirm writes.
  A loss is declared only after the source's lease has expired, hence T4. It costs little: a target that cannot write a head for five minutes has lost its own lease too.
- **An epoch from the clock cannot be covered** (`LOSS_KEEPS_EPOCH`, `DELETION_KEEPS_EPOCH`). Without the record, nobody knows the target's epoch, so its writes are lost without a declaration, or survive a deletion.
  `e + 1` is known to everyone. It is unique because `e` is, and ends once.
- **A second move before the claim** (`MOVE_BEFORE_CLAIM`) runs `e + 2` under the second node's lease, beyond both T4 and T11.
- **"The source deletes no blob after its record" is not enough** (`COLLECT_AFTER_LATE_CHECKPOINT`). A checkpoint that lands after the record drops a run, and `collect` deletes it under the target.
  With T1 no checkpoint is unresolved, and the source may finish its deletions. T1 also spares the claim the rebase that an heir needs. Its price is that an object whose checkpoint hangs in an outage keeps running where it is.
- **A purge beside the record** (`RECORD_DURING_ERASURE`) stores a held head that lacks the target's confirmed writes, because the head still names the source. A backup then uses it. Today's stop record is committed at once, so this is a change.
- **Transfer heads are equal in history, not in bytes** (`TARGET_KEEPS_OWN_HEAD`, `DELETE_BEFORE_CLAIM`). Each writer uploads the tail as its own chunk, and the loser's is garbage.
- **A search can ask the target before the offer** (`SOURCE_DRAIN_KEEPS_WITNESS`). The source then transfers and dies, and the damaged object would be marked as ownerless. The raised witness voids that search.
- **An heir must not hide the record** (`HEIR_PRECEDES_RECORD`). A reader that adds a closed heir's empty tail claims beside the target.
- **An heir must not get `e + 1`** (`HEIR_REUSES_EPOCH`), as it does today if the closer's clock is behind. After a rollback, a slow reader stores a head without an owner in the closed heir's epoch. The target's witness
  confirms it as the target's release. Only heirs and damage together showed this.

Five failures of the first drafts were errors of the model, which lacked parts of R18 and R22.

## What must change

Land the readers first. All of it belongs to format 6 and peer protocol 5.

| Reader | Change |
|---|---|
| `TailResolver` | A new result for a record (T6), before `resolveHeir`. Its four users then commit the transfer head as a `HeadChange.Continuation`, and read the head again: `Activation`, `LogDrainer`, `DeletionCommands`, `SchemaRollback`. |
| `RecordIndex`, `LogDrain`, `SegmentReader` | They skip stop keys today. A transfer record must list its object (T9, T12). A stop key has only half of the object's key. |
| `LogDrainer`, `LossReporter` | T9 and T10. With a live source, the target's drain waits for T7. If the source's log has lost the record, the drain first ends that owner (T11), which also fences the target's late claim. It then salvages the target's records, although the loss entry explains them. |
| `Succession.findHeirLog`, `Head.withoutClosedOwner`, `DeletionCommands.deleteAfterHeir`, `LogRepair` | T11. Every node must derive the same heir's epoch, so the lease must say that its incarnation may transfer by record. |
| `BucketHistories` | T12, beside `createInheritedObject`. The extent is that of the target's log, also if the source's is closed. |
| `OwnerResolver`, `CollectCommand`, `MessageAudit`, `HistoryRemains` | A record counts as a tail, and links `e + 1` to `e` for a repair, as `HeadWitness.extendToHeir` does. |
| `OwnerSearch`, `HeadSearch`, `ActivationPlanner` | T3 and T7. `Inheritances` already refuses beside any stop record. |
| The simulation's `EpochLogs` and `BucketInspector` | They follow the record, like `BucketHistories`. |

| Writer | Change |
|---|---|
| `HeadChange.RecordedTransfer` | The source's side: the record through `OwnedHead`, the transfer head after a delay, and the floor (T2, T7, T8). It takes a turn in `HeadUpdates`' queue (T1). |
| `HeadChange.InheritedClaim` | The target's side, with a `TrailingClaim` that counts no takeover, and adopts a stored transfer head in place of the rebase (T5). `HeadUpdates` already runs it before any other write (T13). |
| `OutputGate`, `TurnSequencer` | The pause of T4. |
| `HandoverSender`, `HandoverReceiver`, `IncomingMove` | The notice, and T3. |
