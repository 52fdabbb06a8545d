# One output stage that pulls

## Problem

A `whiteboard` write caused about ten packets, and sends were the largest part of its CPU. Six mechanisms each delayed
output by a rule of their own: fan-out rounds, a write pacer, a catch-up scheduler, a flush scheduler, the ephemeral
relay and the links. Two held Confirms, and two were outside the simulation. A subscriber was either live or catching
up, and the change between the two had a `NullPointerException` that stopped the node. Each set of prefixes had a feed of its own,
so 1,000 users with a prefix each turned a 1 MB write into 1 GB. This replaces [feeds and relays](feeds-and-relays.md).

## Design

- **Readers live with their sockets.** The owner pushes each frame once to each shard that has sockets, and forgets it. That
  shard keeps one list for the object, and a socket is a position in it. The owner has no window, backlog or cursor for a session.
- **Own output is an event with the feed's offset.** That orders a Change before its Confirm, and an unsubscription before
  the next Change, without a second path.
- **A transfer is a placeholder in that queue.** Its pieces are produced as the socket takes them. The feed's position is
  fixed at the snapshot, so falling back from changes to a State moves nothing.
- **A filter is a list of ranges** of the one encoded Change. A large array has a counter, and is charged once.
- **A cursor is a feed entry that its successor unlinks.** A longer frame thus has no more cursors than a short one.
- **Shards of one process pass references,** in one batch for each iteration. Only links between nodes encode and retransmit.

## Options not taken

- *Readers at the owner, which sends each socket a batch.* A crowded board's 7 million visits a second would stay on one thread, and
  a link would need its own deduplication of the batches.
- *A filtered copy for each distinct match.* One transaction with a large shared value and a key for each user defeats it.
- *Keeping 15 s of a crowded feed for reconnects.* It was a second way to resume. All resumes now read the history, one page for all of them.
  My first version of that page was evicted by clients that resumed between writes, and encoded 12 MB for 1 MB. I had
  changed the test's expected count of reads and blamed crash markers; the review found the cause.
- *Keeping the queue across a change of owner.* The gateway would have to track mirrors as of the queue's end. It
  delivers up to 2 MiB and drops the rest, and the resends get their stored answers.

## Results

`whiteboard` has 6.3 to 7.0 packets to clients for each write, at 15,000 to 75,000 writes/s. The earlier ten is an estimate, because
there was no counter. A model of the profile explains the figure: 1.0 for the Confirm, 3.2 for the 1% of rooms with 24 to 48 people,
and 2.6 for small rooms. Such a large room averages one person drawing at 30 Hz, so a frame of 17 ms has little to merge, and in small
rooms nearly every cursor finds a quiet socket. Five packets would need cursors at about 10 Hz, or frames beyond the 25 ms in which others
should see a stroke. A cursor interval of 75 ms, in one run at 75,000/s that also had a longer tick, gave 5.7 against 6.3.

By itself the stage did not lower the CPU of a write at 30,000/s: 337 µs in one run on a starved host. With eight threads, the sends that it saves
were smaller than the wake-ups that remained; see [loop threads](loop-threads.md).

The cases with a prefix for each user and with 300 large ephemeral messages, which ended 1 GiB nodes, peak at 440 MiB.

## Wrong guesses

- A fixed budget for output, with unlimited input, collapsed under overload: each iteration read every socket and wrote 64. [Overload](overload.md) has the fix.
- Deadlines in ticks of 2.1 ms, in a tree map, released a busy node's sends in bursts of over a millisecond, and the map was 2% of the profile. A wheel with ticks of 1 ms
  replaced it. That was not timed alone.
- I counted a run that sent nothing as a frame. A user's own cursor then delayed the next stroke that they saw.

## Left

A commit that always takes over 8 ms, as on one node that commits to the bucket, lengthens frames although nothing is saturated. Cursors are
replaced at the sockets' shard, and only dropped on a congested link. Filtering one very large Change for one socket is one step.
