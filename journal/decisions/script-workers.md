# How a shard runs objects whose code is in another process

## Problem

TypeScript objects run in Node.js workers, and a shard must not wait for one: a prototype that blocked for each event reached 13,400 events/s,
against over 200,000 with batches. But everything that makes a write safe is in work that calls a handler synchronously: deduplication,
resumption, connection fences, limits and the outbox's inbox. That is about 1,500 lines, and a second copy would drift.

## Options

| Option | Verdict |
|---|---|
| Split each kind of work into a dispatch half and a commit half | Every rule is cut in two, in the files that Java objects depend on. |
| A separate actor for scripts | A second implementation of deduplication and resumption. |
| Send every event first, and let the usual work check its commit afterwards | A resend would run the handler, and then reset the instance. Resends are normal after a failover. |
| **Run the same work twice** | Chosen. |

In the first run the handler throws `Work.Suspension`, which leaves no trace. In the second run it applies the worker's commit.
The second run repeats every check, so it is the only one that correctness depends on. If it disagrees with the worker, the instance is discarded.

That makes the first run optional. Work that is certain to reach its handler skips it, and is pipelined: a wrong prediction costs an instance, never an answer.
All other work runs alone, which costs it one round trip to the worker, and spares us reasoning about checks on a state that lacks the commits in flight.

## Details

- **Events without a commit run again.** All output of an instance passes the gate, so such an event has had no effect. A killed worker is then
  a hibernation to most clients. The first design failed every event in the worker, which punished the neighbours of an endless loop.
- **Quarantine reuses the runtime's refusal.** The guilty object's events return to its mailbox like any others, and are refused there.
- **Requests travel under a method that is not GET.** A script may write in a GET, and routing repeats those freely.
- **The alarm stays stored while its handler runs**, because the handler may span transactions. An alarm that is unchanged at the end is retried.
  The first version lost an alarm after a failover: a wake-up started the Java objects' alarm work as a follow-up, past the mailbox, and the inherited empty handler consumed it.
  The test had polled the object, and thereby usually activated it first.
- **JSON with a blob.** One library call on each side encodes a whole batch. A binary format would need a hand-written codec twice.
- **The bundle includes the worker's runtime.** A node needs no npm, and a version of an application is one file.
- **An operator cannot apply salvaged database pages.** A page is valid only with the pages that it was written on, and a record does not name them.
  An object that is unchanged since the loss still applies them itself.

## Deploys

An instance can end at any moment, because its events without a commit run again. A deploy therefore needs no drain protocol: it starts the new workers,
switches the choice for new instances, and ends each old instance when it holds no timer, I/O or request, or after 10 s.

| Where the share of a new version is kept | Verdict |
|---|---|
| In the node's memory, set by a command | A restarted node would run the new code for all its objects. |
| In the bucket | It needs a stored format, and a node that cannot start without reading it. |
| **In the bundle, beside both versions** | Chosen. The file is the only state, and a rollback is the earlier file. |

A client's close code travels as the socket's last message, a text that is not UTF-8. A field in the link's close would have changed the peer protocol for one kind of application.
