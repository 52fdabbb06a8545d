# A handler that exhausts the heap

## Problem

A node runs with `-XX:+ExitOnOutOfMemoryError`. One request whose handler allocated without bound stopped the
node. A gateway repeats a GET on the next owner, so that request could stop every node of a small cluster before
the quarantine, which takes five crashes, began.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Drop the flag, and let the handler's `OutOfMemoryError` fail its transaction | The JVM throws the error in whichever thread allocates next. Netty logs an error in a task and carries on, so a frame could be lost without a closed connection. That trades a crash for a wrong answer. |
| Interrupt a handler that has allocated much | An allocating loop never looks at the interrupt, and Java can no longer stop a thread. |
| A process for each application | Every storage call would cross a process boundary. |
| Add checks to the application's classes when they are loaded | Chosen. The flag stays, so whatever the checks miss still stops the node. |

## How it decides

A check reads one flag at each method entry and backward branch. The flag is set only while a turn runs off the
loop and the heap is 85% used. A thread that has allocated 1/32 of the heap in its turn then runs a collection
itself, and fails if 75% is still used. Garbage alone therefore fails nothing, and the gap between the two
thresholds bounds the number of forced collections. A large array is checked before it is created, since one
allocation can be the whole heap.

The checks leave the operand stack unchanged, so the class keeps its stack map frames. Computing new ones would
need every class that a library mentions, including optional dependencies that are not in the jar.

## Not contained

One oversized allocation inside the JDK, such as `ByteBuffer.allocate` or the last doubling of a
`StringBuilder`; a multi-dimensional array; the application's own threads; and growth over many handlers, in
static or instance fields.
