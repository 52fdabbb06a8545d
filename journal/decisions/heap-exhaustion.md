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

## Measured

One node with a heap of 1 GiB, under ZGC and under G1, and one request for each of eight runaway handlers.

| Handler | First version | Now |
|---|---|---|
| One array of 2^31 - 1 bytes; arrays of 64 MiB; of 1 MiB; a stream of strings | failed alone | failed alone, within 0.8 s |
| A `LinkedList`; a `HashMap` | failed alone | failed alone, after 3 to 6 s |
| An `ArrayList` of one element repeated | the node exited | failed alone, after 2 to 3 s |
| A `StringBuilder` | not reached | failed alone, within 1.2 s |

The first version overlooked that a growing array is allocated inside the JDK, in one step from a heap that is half
empty. The guard now reserves twice the largest step that it has seen a thread take.

As a test of the transformation, all 22,558 classes of the distribution's jars were given checks, at 0.25 ms a class,
and none gained a verification error.

## Not contained

One oversized allocation inside the JDK, such as `ByteBuffer.allocate`;
the application's own threads; and growth over many handlers, in
static or instance fields.
