# One admission controller for each shard

## Problem

A review counted seven classes that throttle. Three of them timed requests, each with samples of its own, and plain WebSockets had no limit by delay.
Three kinds of work were also done although nobody could use the result:

- An access check spent its timeout in the queue. With a rule of 1 s and twice the arrivals that its threads could serve, a node admitted nobody for 32 to 102 s.
- An HTTP request ran after its gateway had given it up.
- A client's hedge replaced a socket that was only slow: 0 to 149 disconnects in a run without any fault.

## Decision

| Part | Rule |
|---|---|
| `AdmissionController` | One for each shard. It gets a sample from every kind of source, sets the clients' interval, and admits input to memory. |
| `AdmissionWindow` | One for each `tenure.v1` socket, plain socket and busy HTTP object. The rule is that of `journal/decisions/overload.md`. |
| Enforcement | A socket beyond its window is not read. |
| Deadlines | A check starts within 5 s or not at all, and then has its whole timeout. An HTTP request behind over 64 others starts within half of its timeout. |
| Handshakes | A TLS handshake does not start for a client that has closed its side. Its effect on a reconnecting crowd was not measured. |
| Hedges | The owner sends the first socket its answers and a Pong, and the hedge its Ready 300 ms later. |

A client that ignored its window used to get Retry. The gateway therefore tracked three generations of the window, to know which one the client had received, and cut the window at each
refusal so that such a client gained nothing. Not reading needs neither. On the manual clock, a client that offers 7,000 writes/s and ignores the window leaves an obedient one over 40% of a capacity of 5,000, as before.

## What stays separate

`TurnWindow` and `LinkQuota` bound the memory of *output*, and `ReadPacer` divides a loop's time. None of them admits a request or uses a delay, so moving them into the controller would have deleted nothing.
Access checks keep their own queue, because the threads of a type serve all shards.

## Options not taken

| Option | Against it |
|---|---|
| No window: a source adds nothing while its oldest request exceeds the target | Shares follow the offered rates, and a burst of 4,096 passes before the first request is late. |
| One count of permits for the shard, with a fair queue | The objects of a failed owner would hold the permits of all others. |
| Refusing new sockets and hedges under overload | The survivors of a failure at peak are overloaded just when its clients arrive. |
| Newest access check first | A hedge would overtake the socket that it is to replace. |
| Holding Ready for 2 s behind a silent gateway | Built first. It keeps the connection through a stall of 2 s, but the clients of a paused gateway then recover in over 2 s instead of 0.4. Ready is now held only if the gateway has sent within 300 ms. |
| Turning every hedge into a move, which keeps the connection | Messages on the silent socket may be lost, and the application must learn that. |

## Three cold nodes on one CPU

`SaturatedNodesTest` opens 16,800 sockets to three new JVMs that share a CPU. A loop there gets 6 to 9% of it, and the compilers a third. All runs were on a machine with a load average near 100.

| Build | First disconnect of an idle viewer |
|---|---|
| The controller, and a longer pause after a read of many sockets | After 67 s of the test: 10 s of silence |
| Sockets are also polled after 5 ms of queued tasks | After 89 s: the node withdrew, because its peers' frames were late |
| Timers also wait for the rest of those tasks | None in 3 minutes, in three runs of three |

In two of those runs, four of the generator's own sockets still timed out, and it had not finished opening them, so the test shows a crowd and not an overload by writes.

**Open.** On a later machine, with a load average near 70 and an idle CPU for the nodes, a viewer had 10 s of silence after about 2 minutes of the test in five runs of five, and in the one run of `c1523f93`.
So the passes above depended on their machine, and the test is expected to fail again. The cause was not traced.

I expected the writes to be the load. It was the crowd's upgrades and lookups, which a loop ran 4,096 at a time between two polls. The second row is probably my own error:
timeouts overtook the answers that were still queued. The longer pause after a read was derived from the ratio of reads to answers, and has no measurement of its own.

With six shared CPUs and 30,000 writes/s offered for a minute without shedding, all were confirmed, and no socket disconnected during the load; seven did while they opened. The p99 of a second fell from 5 s to about 0.35 s within 16 s.

## A surge on a quiet machine

`bin/benchmark overload --surge-factor 8 --surge-duration 30s --warm-up 25s --duration 47s` offers 60,000 writes/s to three nodes on three CPUs, about three times what they serve at 150 µs a write.
This is one run, with the controller and before the bound on queued tasks. No earlier build ran beside it.

| | |
|---|---|
| Confirmed in the surge | About 41,000/s; the clients shed the rest. A write cost 96 µs and 0.62 packets over the whole run. |
| Admitted writes, in every second second | p50 mostly 117 to 155 ms; p99 0.35 to 1 s, and 2.3 to 3.8 s in four of 15 samples |
| Faults | No wrong answer, Retry or revocation. Nine sockets changed their node before their first Welcome, and no open one disconnected. |
| After the surge | p99 135 ms after 1 s, 45 ms after 9 s and 10 ms after 11 s, against 8 ms before |

The goals of a p99 of 300 ms and a recovery in 5 s are missed. Light users were not timed apart from those who draw. Users see other people's changes every 200 ms, and cursors every 800 ms.
The interval takes 7 s to fade, which is probably most of the recovery. The episodes of seconds were not traced.

Beside it ran three nodes on one CPU, which the crowd left silent for 10 s over 1,000 times. That is the first row of the table above.
