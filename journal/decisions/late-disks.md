# Salvage that did not happen

## Problem

Once in ten runs, a late disk's writes were not applied within 30 s of its return, although the damaged boards had only been
read. No log of that run exists.

## Search

| Experiment, before the change | Runs | Not salvaged |
|---|---|---|
| Simulation: all disks lost, one to three with equal contents return, with and without polling reads | 300 seeds | 0 (5 seeds failed in the set-up) |
| Real nodes: one disk returns, in place of a stopped, a killed or no node | 24 | 0 |
| Real nodes under load: a survivor closes the logs, and one or two equal disks return | 24 | 0 |
| Real nodes under load: two disks return together, one 0.4 s behind the other | 20 | 1: two boards lacked 29 writes each |

The first guesses were timeouts: the command's 60 s, and the 30 s for which a member counts as unreachable. No run showed
them.

## Cause

Salvage reads the history for writes since the loss, and its turn then compares the last key write with the sequence that it
has read to. If two disks deliver at once, both read first. The shorter tail is applied, which is a key write, and the rest of
the longer one is judged to follow a change and is kept for an operator, for good. A memory shortage during the read or the
handler had the same result. Whether the reported run was one of these is not known.

## Decision

Running one delivery at a time would fix only the race. Instead the verdict "changed" now needs a write that the history
shows, and everything else reads again. `LateDiskTest` forces the race and both shortages, and all three failed before. The
last experiment then salvaged everything in 40 of 40 runs, which alone proves little at a rate of 1 in 20.

## A single disk

The search above had no further fault while the disk returned. `SingleLateDiskTest` returns one disk to objects that were only read, and adds one of seven faults
just after the salvage is uploaded. It requires every write within 30 s.

| Build | Seeds | Late |
|---|---|---|
| 879ae66 | 160 | 3, each with a power loss, or with a kill behind a blocked link |
| With the fix above | 240 | 1, with a power loss |
| With the fix below | 240 | 0 |

So a timeout was a cause after all. The delivery is a command that is sent once and waits 60 s for its reply. A node that fails silently closes no connection,
and an intermediary passes no closed connection on, so the delivery was repeated only after that minute. A command now ends when a node on its path is no longer a member.
Without a further fault, no seed was late on any build. The reported run left no log, so it fits either cause, or a disk that had not yet received the writes.

## Messages older than 32 epochs

A receiver kept one range of applied messages for each of the last 32 epochs, and took anything older as applied. An idle
sender starts an epoch with each message, so a disk that is a day late could lose its messages silently.

| Option | What goes wrong |
|---|---|
| Keep all ranges | The state grows with senders times epochs. |
| Search the receiver's history | It may be long, or purged. |
| Deliver what cannot be decided | A message may apply twice. |
| Keep the gap that a declared loss leaves | Chosen. It costs two positions for each loss and sender. |

The sender passes its last lost epoch with each batch. [Every takeover](../bugs/old-salvaged-message.md) now leaves such a gap.

## Copies

Subscribers saw the pieces of a large copy, and their removal if it failed. Holding the pieces back until the commit would keep
up to 512 MiB twice. They are not published at all: the commit restarts each subscription with a state, and a subscriber that
resumes across any record of a copy gets the state too.
