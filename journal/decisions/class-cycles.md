# Class cycles

## Problem

Counted with `jdeps` over top-level classes, 55 of the 73 classes of `object.actor` formed one strongly
connected component, and 18 of the 37 of `session.routing`. Every effect got the whole `Actor`, and through
it the host, the mailbox and the turns. Nothing but comments said which code may run on a detached thread.

## Options

| Option | Result |
|---|---|
| Effects as data, with one interpreter on the shard | Not built. Every lambda would become a record, with a case in the interpreter. |
| One narrow interface for each kind of effect | Not built. Effects of all kinds share one ordered list, so each would capture its target, which a turn must then know. |
| One interface, `ActorHandle`, that only `Actor` implements | Chosen. Its calls have one receiver class, and a write allocates nothing new. |

The other edges were accidents. `HandlerMemory` and `ConnectionFences` read a few values from the runtime,
and now get those. The runtime built the `HandlerContext`, which reaches every feature, and now gets a
factory. `RoutingContext` held the table of links, which put every user of the scheduler into their cycle.

| Largest cycle | Before | After |
|---|---|---|
| `object.actor` | 55 | 8, and 10 in `object.turn` |
| `session.routing` | 18 | 10 |
| `session` | 5 | 5 |

## States

`HandlerTransaction`, `TurnSequencer` and `OwnerLog` have enums instead of sealed records, because a record
for each transition would allocate for each write or turn. Booleans that are independent of each other, such
as what a transaction has written, stay booleans.

## Wrong guesses

- The change was meant to remove code, and added about 400 lines. A third of them are imports across the new
  packages. The rest are interfaces, and constructors that name what a class needs.
- Moving a class looked free. But a crash marker stores a hash of the class name of each work item, so
  `CrashGuard` hashes the names of the former package.
- Hashing every request's object in the gateway would have added a SHA-256 on nodes with one shard, which
  needed none. The key is therefore optional, and routing computes it at most once.
