# Which nodes are expected

## Problem

After `kill -9` of one of three nodes, the admin page said "2 of 2". The recovery deletes a crashed node's
member key, and a clean shutdown ends in the same way, so nothing showed that a node was missing.

## Options

| Option | Why not |
|---|---|
| A configured node count | It is wrong after each change of scale, and names no node. |
| Each node remembers who left | A deploy erases that memory, and a new node never had it. |
| Alert when `tenure_members` falls | It fires on each intended scale-in. |
| Keep the member key of a crashed node | The recovery and the authorization of peers read those keys. |
| A key under `nodes/` from the start until a clean shutdown | Chosen. |

A start costs one PUT and one LIST, which readiness does not wait for. A node lists the keys again only
when it is asked for its status and the members have changed or a node is down.

A replacement with another name and another disk cannot be told from an added node, so the operator runs
`tenure forget-node`. `give-up-disk` was not reused for this, because it can lead to a declared loss and
should not become a habit.
