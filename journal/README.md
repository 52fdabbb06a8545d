# Journal

The journal is the project's history. An entry describes the code and the figures of the day on which it was written, and
a later entry can supersede it. The [manual](../README.md#documentation) describes the current release.

- [decisions/](decisions) has one file for each design decision or measurement: the problem, every option with its numbers, and the wrong guesses.
  They are listed below.
- [bugs/](bugs) has one file for each bug, named after its symptom, with the cause, the fix and the test. Search them with `grep -ril WORD journal/bugs`.
  Open bugs are in the [known issues](../README.md#known-issues).

## Architecture

- [The architecture, and how it differs from its relatives](decisions/architecture.md)
- [The baseline](decisions/baseline.md)
- [Design review](decisions/design-review.md)
- [Class cycles](decisions/class-cycles.md)
- [Plans and phases for an activation](decisions/activation-phases.md)
- [One writer of heads, and one judge of positions](decisions/head-committer.md)
- [The core loop: sockets and handlers on one thread](decisions/core-loop.md)
- [Shards over one log](decisions/shards.md)
- [Handlers on the loop, or mailboxes on a pool](decisions/handler-threads.md)
- [Threads follow the load](decisions/loop-threads.md)
- [Object state](decisions/object-state.md)
- [Sorted runs, and a state in layers](decisions/sorted-runs.md)
- [Turns, transactions and handlers that misbehave](decisions/object-turns.md)
- [Background jobs in bounded steps](decisions/bounded-steps.md)
- [Numbering and cancelling the runs of a task](decisions/task-runs.md)
- [Alarms and the outbox for objects that are not in memory](decisions/wake-ups-and-outbox.md)
- [Which known issues belong to the fault model](decisions/fault-model.md)
- [Safe defaults](decisions/safe-defaults.md)

## The write path

- [The write path: scheduling and socket threads](decisions/write-path.md)
- [The tail at 150,000 writes/s](decisions/tail-latency.md)
- [Where a commit's time goes, and whether syncs stay on the log's loop](decisions/commit-hops.md)
- [Where the tail at 75,000 writes/s comes from](decisions/cpu-placement.md)
- [Batching what has queued, a short delay, or a spin](decisions/batching-delay.md)
- [The log: entries, copies in memory, and the journal](decisions/log-layout.md)
- [One log for each node, or one for each core](decisions/log-per-core.md)
- [Syncing the journal: O_DIRECT or fdatasync](decisions/journal-sync-mode.md)
- [One journal sync in flight, or several](decisions/concurrent-syncs.md)
- [What the journal writes, and zero fill that falls behind](decisions/journal-zero-fill.md)
- [A commit beside a late third disk](decisions/late-third-disk.md)
- [Peer connections](decisions/peer-transport.md)
- [Overload: windows that follow the queueing delay](decisions/overload.md)
- [One admission controller for each shard](decisions/admission-controller.md)

## Sockets and fan-out

- [The client port, and fan-out to a crowded object](decisions/client-port-and-fan-out.md)
- [epoll or io_uring](decisions/socket-transport.md)
- [Writing client sockets](decisions/socket-writes.md)
- [The Java code around a send](decisions/send-path.md)
- [The budget of a write, and what did not lower it](decisions/write-budget.md)
- [One output stage that pulls](decisions/output-stage.md)
- [Pacing frames and cursors by CPU utilization](decisions/frame-pacing.md)
- [Longer loop intervals at saturation, and what bounds the tail](decisions/pacing-at-saturation.md)
- [Feeds and relays](decisions/feeds-and-relays.md)
- [Forwarding between a gateway and an owner](decisions/forwarding-links.md)
- [Starting and resuming a subscription](decisions/subscriptions.md)
- [A change of owner sends only the presence that changed](decisions/presence-deltas.md)
- [Deferred admission of a socket](decisions/deferred-admission.md)
- [One connection for each client](decisions/one-connection-per-client.md)
- [Resuming a connection that the application has revoked](decisions/resuming-connections.md)
- [Reporting connections that end without `onClose`](decisions/lost-connections.md)
- [What a new subscriber may read of the history](decisions/catch-up-of-new-subscribers.md)
- [Continuing a subscription at a later owner](decisions/subscription-tickets.md)
- [How many expired idempotency keys an object remembers](decisions/expired-idempotency-keys.md)

## Failure and recovery

- [Noticing a dead node, and only a dead one](decisions/failure-detection.md)
- [Judging a node against its peers](decisions/node-health.md)
- [A node that peers cannot dial](decisions/isolation.md)
- [Overload, stalls and revocations of live nodes](decisions/stalls-and-revocations.md)
- [A lease's expiry and its revocation are separate](decisions/lease-duration.md)
- [Recovery: round trips and fences](decisions/recovery-path.md)
- [One decision for a whole log](decisions/succession.md)
- [One recovery and one drain for each log](decisions/one-worker-for-each-log.md)
- [Admitting an activation once](decisions/admitting-activations.md)
- [Each running object has an image](decisions/images-of-running-objects.md)
- [Starting under load](decisions/starting-under-load.md)
- [Compilation in a cold start](decisions/cold-start-compilation.md)
- [Judging the bucket by progress](decisions/health-by-progress.md)
- [Recovery at full size](decisions/recovery-at-full-size.md)
- [Failover stalls on real processes](decisions/failover.md)
- [Failover with a full log and idle boards](decisions/failover-in-steady-state.md)
- [Where a failover's time goes with large boards](decisions/failover-with-large-boards.md)
- [Where the CPU goes after a kill](decisions/failover-cpu-shares.md)
- [The stall after a kill](decisions/crash-stall.md)
- [Counting crashes of requests that differ in each attempt](decisions/varying-crashes.md)
- [Lookups in a bucket outage](decisions/lookups-in-an-outage.md)
- [The backlog of an outage stays on disk](decisions/backlog-on-disk.md)
- [A log's index on disk](decisions/log-index-on-disk.md)
- [Wrong clocks, copied disks, replicas and invented positions](decisions/clocks-and-copies.md)
- [Followers without the bucket](decisions/followers-without-the-bucket.md)
- [Silent members and the creation of an object](decisions/silent-members-and-creation.md)

## Placement

- [Activation, handover and placement](decisions/activation-and-placement.md)
- [Asking every peer about a new name, in batches](decisions/batched-owner-search.md)
- [Objects at their sockets](decisions/locality.md)
- [A move with one bucket write](decisions/short-moves.md)
- [Transfer by record: the rules, before the code](decisions/transfer-by-record.md)
- [Objects and sockets move together](decisions/moving-sockets.md)
- [One order of nodes for heirs, drains and clients](decisions/one-order.md)
- [Moves after an overload](decisions/needless-moves.md)
- [Forwarding through a gateway, or moving to the owner](decisions/moving-to-the-owner.md)

## The bucket and history

- [History layout: heads, chunks and the index](decisions/history-layout.md)
- [Delta snapshots and streaming loads](decisions/delta-snapshots.md)
- [Fewer bucket requests](decisions/bucket-requests.md)
- [One assessment of the bucket, and layers without upward dependencies](decisions/bucket-availability.md)
- [One limiter for a node's bucket requests](decisions/bucket-limiter.md)
- [The S3 adapter and the start-up probe](decisions/s3-adapter.md)
- [An S3 client on Netty](decisions/s3-client.md)
- [An epoch starts after its witness](decisions/witness-before-start.md)
- [Imports and recoveries commit as a batch](decisions/creation-batches.md)

## Damage and salvage

- [When the bucket loses data](decisions/lost-bucket-data.md)
- [A head that no witness confirms](decisions/lost-heads-without-evidence.md)
- [Damage that passed for a crash](decisions/undetected-damage.md)
- [A damaged object stops, and `repair` rebuilds it](decisions/damaged-objects.md)
- [Ending a log at a damaged segment](decisions/damaged-log-repair.md)
- [Salvage that did not happen](decisions/late-disks.md)
- [Salvage is stored by object](decisions/salvage-by-object.md)
- [One set of rules for applying salvage](decisions/salvage-rules.md)

## Backup, restore and erasure

- [Backup](decisions/backup.md)
- [What an export carries](decisions/export-format.md)
- [A consistent cut from the bucket alone](decisions/consistent-cut.md)
- [Holds for consistent cuts](decisions/cut-holds.md)
- [Keeping keys out of a restore, and telling the application](decisions/restore-hooks.md)
- [Copies, deletions and quarantine](decisions/copy-deletion-quarantine.md)
- [Purges and pins](decisions/purge-and-pins.md)
- [A monotonic erasure limit](decisions/erasure-limit.md)
- [Erasures delete versions](decisions/erasing-versions.md)
- [Why erasing stored answers needs format 3](decisions/reply-erasure-format.md)
- [Requests for erasures in a cut](decisions/erasure-requests-in-cuts.md)
- [Send times of deleted senders](decisions/send-times-of-deleted-senders.md)

## Memory

- [One memory budget](decisions/memory-budget.md)
- [Charging memory where it enters](decisions/memory-by-construction.md)
- [Queues charge their own bytes](decisions/charged-queues.md)
- [A turn reserves an allowance while continuations wait](decisions/turn-allowance.md)
- [Copies of writes beside a full budget](decisions/copies-of-writes.md)
- [The memory of logs](decisions/log-memory.md)
- [Values on the heap, or off it](decisions/state-memory.md)
- [State in byte pages](decisions/byte-pages.md)
- [Heap sizing](decisions/heap-sizing.md)
- [A handler that exhausts the heap](decisions/heap-exhaustion.md)
- [ZGC or G1](decisions/garbage-collector.md)
- [The memory of recoveries](decisions/recovery-memory.md)
- [A hibernating object pins its image](decisions/pinned-images.md)

## TypeScript objects

- [The worker of TypeScript objects](decisions/typescript-worker.md)
- [How a shard runs objects whose code is in another process](decisions/script-workers.md)
- [Streamed bodies](decisions/streamed-bodies.md)
- [Large messages and memory limits of scripts](decisions/script-messages-and-memory.md)
- [How the objects of a worker share it](decisions/script-fairness.md)
- [Many plain sockets on one script](decisions/script-fan-out.md)
- [What a script's write costs](decisions/script-write-cost.md)
- [What a script's transaction owns](decisions/script-transaction-ownership.md)
- [Building a Wrangler project as Cloudflare would deploy it](decisions/wrangler-projects.md)
- [What a cluster remembers of its classes, and their ids](decisions/class-types-and-ids.md)
- [Exceptions that unwind SQLite](decisions/sqlite-interruptions.md)

## Clients and examples

- [The TypeScript client: outcomes, mirrors and the cost of a write](decisions/typescript-client.md)
- [Timeouts that measure progress, and hedged sockets](decisions/client-timeouts.md)
- [An application's close in the client libraries](decisions/application-close.md)
- [The offline store](decisions/offline-store.md)
- [The browser store: one saver, and generations](decisions/browser-store.md)
- [The whiteboard page: rendering a large board, and access by default](decisions/whiteboard-page.md)
- [Hosting Yjs without a Yjs library](decisions/yjs.md)
- [The Yjs example on the real library](decisions/yjs-on-the-library.md)
- [Order of stored writes beside a frozen tab](decisions/stored-write-order.md)

## Operations

- [Upgrades](decisions/upgrade.md)
- [Release 0.3.0 against earlier releases and earlier bugs](decisions/release-compatibility.md)
- [A format is enabled by its first use](decisions/format-on-first-use.md)
- [Only a command enables a format](decisions/format-by-command.md)
- [Rolling restarts](decisions/rolling-restart.md)
- [Deployment files that fail safely](decisions/deployment-files.md)
- [A balancer sends a write at most once](decisions/load-balancer-retries.md)
- [Which nodes are expected](decisions/expected-nodes.md)
- [Finding a slow object](decisions/object-diagnostics.md)
- [Start-up time](decisions/startup-time.md)
- [Running 60 nodes on separate machines](decisions/fleet.md)
- [Results of release 0.1.0 on 60 machines](decisions/fleet-results-0.1.0.md)
- [What grew with the fleet](decisions/fleet-growth.md)
- [The peak on nine machines](decisions/nine-machines.md)
- [The peak on sixty machines](decisions/sixty-machines.md)
- [Where the time goes in everyday faults at full size](decisions/everyday-faults-at-full-size.md)

## Testing

- [Simulation: the oracle, its sensitivity, and the bugs it found](decisions/simulation.md)
- [Long outages in the random simulation](decisions/outage-simulation.md)
- [A simulated bucket with a capacity](decisions/overload-simulation.md)
- [The liveness failures of random seeds](decisions/liveness-seeds.md)
- [Model checking and fuzzing](decisions/model-checking-and-fuzzing.md)
- [A reference model for the object lifecycle](decisions/reference-model.md)
- [The fault runner](decisions/fault-runner.md)
- [The independent promise check](decisions/promise-check.md)
- [The load generator](decisions/load-generator.md)
- [Measuring release 0.3.0](decisions/release-measurements.md)
- [Our own S3 emulator](decisions/emulator.md)
- [The test kit, and projects that build without a Tenure repository](decisions/test-kit.md)
- [Continuous integration](decisions/continuous-integration.md)
- [CI in concurrent groups](decisions/concurrent-ci.md)
- [TypeScript tests that failed when a process stalled](decisions/tests-under-stalls.md)
- [Rare test failures](decisions/rare-test-failures.md)
- [Tests of failures that only some seeds show](decisions/tests-of-rare-failures.md)
- [Review of the tests and promises that changed after 0.3.0](decisions/review-of-changed-tests.md)
- [Restoring relaxed tests, and bounding expected failures](decisions/restored-tests.md)
- [What the fixes after 0.3.0 cost](decisions/cost-of-the-fixes.md)
- [The way to 0.4.0: checks, and open work](decisions/way-to-0.4.0.md)
