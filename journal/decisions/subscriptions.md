# Starting and resuming a subscription

[Feeds and relays](feeds-and-relays.md) later replaced the queued Changes by cursors.

## Problem

A subscriber needs the state and then every change, without a gap. The state may be 50 MB, the object keeps writing meanwhile, and the reader may be slow.

## Decisions

**One ordered backlog per session.** The turn that subscribes takes a snapshot, and everything later for that session queues behind its transfer. The alternative was to let confirmations pass and to catch up from the history afterwards. It was not built: a Change covers all of a connection's prefixes, so catching one prefix up would have sent positions out of order to the others. The single queue also gives clients a useful order, Change before Confirm. Its price is that a client's first confirmations wait for its state.

**A slow reader is dropped at 16 MiB,** and resumes from its mirror like any client that reconnects, so there is one resynchronization path and not two.

## What went wrong

R15 sends the changes or the state, whichever is shorter. The first estimate of the changes counted every run of records that overlaps the gap. A test with a 500 kB value and one missed append got the whole state, as would every subscriber of a young board after a failover. The estimate now interpolates inside a run, and the transfer switches to the state if the real changes exceed it, or if the history does not answer in 500 ms.

That fix makes all subscribers of an object read the same chunk at once after a failover, so they now share one read and its page.
