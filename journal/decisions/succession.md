# One decision for a whole log

## Problem

Five PUTs lay in series before an object ran after a crash: revocation, final segment, close, head, witness. The last two were for each object.
40,000 boards thus needed 80,000 PUTs, which is 23 s at S3's 3,500 a second, whatever the CPU does. The last measured restart took 46 s.

## Options

| Option | PUTs for each object before it runs | Why not |
|---|---|---|
| Skip only the witness | 1 | Still 11.4 s for 40,000 boards. |
| A restarted process resumes its old incarnation | 0 | A log would have two writers, so copies need truncation. It does nothing for a node that stays down. |
| The heir continues the old epoch | 0 | Salvage, resumption and the crash guard all depend on a new epoch after a crash. |
| Heirs in the lease, for good | 0 | Every head that names the log leads to the heir while that lives. The drain has to ask it, or only it may drain. |
| **Heirs that finish with a CAS of the lease** | 0 | Chosen. |

With the finish, the new state lasts for seconds, and the drain is unchanged apart from waiting for it. Readers get one new case, `Succession.findHeirLog`,
and it stays only if an heir crashes within those seconds.

An old owner's release can land after the heir has started, and a third node would then claim beside it. Three ways to exclude that:

| Option | Cost | Why not |
|---|---|---|
| A claim of a released head checks the releaser's lease | a GET in series for most cold opens | Each reader of heads gets another case. |
| A flag in the head that precedes a release, and a barrier | none for moves | The heir must read the head after the seal, which is in series with the close. A rollback of the head removes the flag. |
| **A stop record in the log** | one commit, beside the last writes' | Chosen. Only the heir reads it, and a read after the revocation is enough. |

A stop record is an ordinary record under a derived key, so the log, its index and the tail service are unchanged. The four consumers that list a log's objects
filter these keys. Filtering in the index would have been shorter, but a partition of a scanned log copies records by that list, and would have dropped them.

## What the design needed beyond that

- **A late checkpoint.** The first idea was to let the first checkpoint be the claim, since an owner already replaces a predecessor's head. But the old owner deletes a
  superseded snapshot after its checkpoint, so the heir's head could reach a deleted blob. The claim is therefore separate, and is built again on the late head, from memory.
  That is why only a tail that fits in a head is inherited.
- **A forced deletion in a blocked recovery** writes its tombstone before the close. The recovery could end, and an heir read the head, while that CAS is in flight.
  A bound by clocks would have excluded heirs after every outage of over five minutes, so the deletion changes the lease instead.
- **A denial.** A node that has read an intact head, and denies the object to a search after that head is lost, used to be stopped by its own CAS. Now the denial cancels the inheritance.
- **A dead heir** would make one log's objects wait for another log's disks. So an heir must answer an offer during the recovery.
- **An heir that misses the notice of the close** would never finish, and the log would never be drained. So the offer makes it follow that lease.
- The drain of a log waits for the close of an unfinished heir, not for its drain. Two logs can be each other's heirs, and would wait forever.

## Who inherits

| Heirs | Why or why not |
|---|---|
| The node that closes the log | It is known to be alive, but gets all objects. |
| The two followers | Each gains half a node's load, whatever the size of the fleet. |
| **A restarted process on the disk, or else all members that answer** | Chosen. The hash is that of placement, so a gateway can predict the heir from the revocation on, and the heir loads during the recovery. |

Two traced kills at 15,000 writes/s without heirs had the slowest state loaded after 260 and 429 ms, and running after 604 and 742 ms. The difference is the slowest of about 160 pairs of PUTs.

The cost is locality. Clients hash a name over their URLs, which no node knows, so most inherited boards start away from their sockets, and move once more.
A crash of an heir also counts as a second takeover for objects that it never ran, which starts their short probation. Counting it only with a record would cost one more crash by an object that fails in its activation.

The first prediction of the heir ignored whether a member can host. One of 3,000 seeds then sent sockets to a withdrawn node that had rejoined and could not list `members/`, where they stayed.

## What is weaker

If the bucket loses a head while its heir has also crashed before the claim, no witness links the two epochs. `repair` then kept the heir's writes as salvage, until [the drain stored that link](../bugs/repair-omitted-the-writes-of-an-heir.md).

## Checks

`tools/model/succession.pml`: 3.7 million states, and 19 mutations that fail. It has one object and one heir. It leaves out declared losses, `repair --log`, images and transfers,
which `InheritanceTest`, the random seeds and the reference model cover.

A variant of the reference model that crashes a node again within two seconds, with a longer succession, read both logs in 205 of 300 seeds. Two seeds failed, and neither
showed an heir's record. In one, `repair` called a rolled-back head intact before the drain had raised its deferred witness. In the other, a recovery from a backup brought
back a salvaged alarm run, which was not traced to its end.

**The change was not timed.** The first benchmark, with 40,000 boards, failed because one generator process cannot hold their sockets. The second, at a fifth of that size,
timed out on a starved host. The gain is a count: an object confirms writes while no head can be written, where it needed two PUTs.
