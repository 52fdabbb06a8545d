# Upgrades

## First version: keeping two releases apart

### Problem

Nodes of 0.1.0 can neither talk to this release nor read its data. A new peer protocol version alone would do
harm: a new node would join, claim objects, and write heads that the old nodes take for damaged.

### Options

- **Speak both protocols, and write version 1 until all nodes are new.** It allows a rolling upgrade, at the price
  of two forms of every message and record. Not built.
- **Exit when an old node is alive.** A supervisor that starts new nodes while old ones still drain would see
  failures.
- **Wait, then raise the version of `cluster.json`.** Chosen. 0.1.0 reads that key before anything else, and refuses
  a newer version.

A lease that is still ACTIVE must be unchanged for its whole duration while the bucket answers. A shorter wait
would mistake a node whose renewals fail for a dead one. After clean shutdowns there is no wait.

### Check

With the released 0.1.0: a new node beside three old ones stayed unready and wrote nothing. The old ones were
killed during a bucket outage, and new nodes on their disks served the write that was only in the journals. An old
node then refused to start.

One case remains. An old node that was paused for more than a lease duration does not read `cluster.json` again.
It is fenced as usual, but starts a new incarnation, and must be stopped by the operator.

## Second version: rolling upgrades

### Problem

The first upgrade stopped the whole cluster for 20-50 s, and had no way back. One constant was both the highest
readable format and the written one, and the handshake wanted equal protocol versions.

### Decisions

**The handshake keeps its 7 bytes.** The connecting side offers its highest version, and the reply is the nearest one
that the other side has. A range in the two version bytes would have made earlier builds log "version 771".

**A member's versions are the body of its key.** In the key itself they would cost no request, but an earlier build
computes the key from the lease when it deletes it, so after a rollback the key would stay forever. In the lease they
would change a frozen format. The body was unused. It costs a starting node one LIST and one GET for each member.

**Each item states the lowest version that has its layout.** The alternative passes the enabled version to every
codec, including the record encoder on the write path. Now only the writer of a changed layout asks.

**The enabled format is the version of `cluster.json`,** because every earlier release already refuses a higher one. A
node polls it only while it has a format that is not enabled, so the steady state has no further request.

**A proposal closes the race with a joining node.** "List the members, then write" misses an old node that has read
`cluster.json` and has no member key yet. A second read by the node does not suffice, because the command can write after it.
Letting every joining node rewrite the document would make 60 starting nodes compete. With the proposal, a node writes only
in the rare conflict. The same read at each join ends the paused old node that the first version left to the operator.

**A running node does not exit when it polls a higher version.** The version is outside the checksum, so one flipped bit
would stop the whole cluster, and by the protocol no serving member can lack the format.

**A type that only new nodes have gets 503.** Forwarding would need the type's access rule, which is in the new jar.
The load reports already list each node's types. A member that has not reported counts as having every type, and a process
now reports to all members when it joins.

### Checks

Three nodes on one machine, the emulator with S3 latency, and the fault runner's recorded clients. One run each.

| Run | Confirmed writes | Slowest | Violations |
|---|---|---|---|
| `bin/check-upgrade`: 4 rolling restarts, a rollback after a kill, enabling, a refused start | 20,665 | 0.50 s | 0 |
| With 879ae66: a new node beside old ones; stops of the whole cluster in both directions, clean and by kill in a bucket outage | 23,848 | 11.5 s | 0 |
| With 879ae66: one old node beside two new ones, then two beside one | 22,234 | 9.7 s | 0 |

The new node waited unready for 25 s, and no epoch changed. In the other direction the old build cannot be made to
wait, short of a mark in the bucket that a rollback would have to remove. It joined, and the minority became isolated
after 5-6 s, as in a partition. No lease of a running node was revoked.

### Wrong guesses

I expected three more requests at a start to leave the scenarios alone. They shifted the random sequence, and three
failed. Two depended on it by accident. The third showed a real fault: the search for a node with free memory counted one hop
for each member, although a node with room passes a request on during the first hop.
