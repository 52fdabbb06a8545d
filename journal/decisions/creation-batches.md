# Imports and recoveries commit as a batch

## Problem

`import` and `restore-backup OBJECT` wrote each head by itself, and a rerun inferred its earlier work from the content.
Seven expected failures showed the results. A rerun refused an object that had purged or run, and created a deleted one again, so its
alarm fired twice. A client could open an imported sender while its target was still refused, and the deletion of that target erased the message.

The commands also decided about owners and tails in four blocking classes that no simulation ran. One of those used loss reports as evidence, and so
refused names whose loss was long repaired.

## Decision

`OwnerResolver` and `HeadInstaller` are in the core, and serve import, recovery and repair. The rule is one sentence: a log that is not drained blocks a
name if the head or the witness names it, or if it has a record that the head lacks. Batches are R21. `tools/model/creation.pml` passes with 156,117
states, and each of its seven mutations fails.

| Question | Options | Choice |
|---|---|---|
| What does a head store? | The batch id; or the id and the installed epoch | Both. The first design had only the id. A name that was deleted while staged and then reused would have stayed unavailable, and counted as installed. With the epoch, only an object's first claim reads the batch. |
| What is an aborted batch's head? | Empty; running; unavailable | Unavailable. Empty would hide a lost head behind an aborted recovery, and running is the original bug. |
| How does an operator end a batch whose file is gone? | Delete its objects; a command | `abort-batch`. Deletions alone would leave the problem in `status` for ever. |
| How does `status` find open batches? | Read all of `batches/`; a second key | `open-batches/`, so the cost does not grow with the number of imports. |
| What names a recovery? | The selected generations; the arguments | The arguments. A scheduled backup between two runs would otherwise start a new batch. |
| Is every batch staged? | Yes; only with alarms or outboxes | Only those. One refused line would otherwise keep millions of plain objects unavailable. |

An import over a head with a declared loss is no longer refused. It does not raise the erasure limit, so late writes become kept salvage.

## Costs

By reading, a new object of an import takes two GETs, a listing and two PUTs; before, it took one GET and two PUTs. The rate was not measured.

## Wrong guesses, and what remains

- The comparison of first records was expected to go. It stays for finished batches, edited files and imports of earlier formats.
- Nodes and commands share `HeadCheck`, but not the resolver. A node asks its peers and revokes a lease (`OwnerSearch`, `ClusterServices`), which a
  command without a node cannot do. A forced deletion therefore writes its own tombstone, through the same transition check.
- The first version let backups and exports copy staged heads, so a restored cluster would have run half a batch. They now omit and report those.
