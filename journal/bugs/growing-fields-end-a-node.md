# Growing fields and tiny objects end a node

Open.

- **Found by** an attempt to reproduce a known issue that had come from reading the code. Eight busy objects added 20,000 tiny arrays to a field in each request,
  on a node with the heap and the process limit of a container of 512 MiB. No cgroup enforced the limit.
- **Symptom.** Without a bound, the node ended with `OutOfMemoryError` at about 12 million arrays. With 7 million its resident memory peaked at 500 MiB, and with 9 million at 518 MiB.
- **Cause.** The heap's guard suspects only a turn that has allocated a 32nd of the heap. Untracked memory makes the node evict idle objects and refuse large work, but small requests to busy objects go on.
  ZGC's log showed forwarding tables of up to 75 MiB outside the heap, in a run that peaked at 555 MiB.
- **Tried.** `ZFragmentationLimit` and `ZYoungCompactionLimit` of 50 kept those tables at 5 MiB and the process at 444 MiB. The same load then ended the node with `OutOfMemoryError`, because half of each page stayed garbage.
- **Why it is open.** The host does not know which instance retains memory. It would have to discard all of them, with their continuations.
- **Full logs beside full states,** the other half of that issue, ended no node in two runs with heaps of 256 MiB. 24 writers filled three nodes and overwrote values of 100 kB or 3 MB through a slow bucket,
  an outage and a kill. Reservations peaked at 106% of the budget. The CPUs were shared, so a faster load may go further.
  The README lists it with the [writing continuations](writing-continuations-end-nodes.md), whose logs do end nodes.
- **Tests.** `RunawayHandlerTest.failsOnlyTheObjectWhoseFieldKeepsGrowing` is expected to fail, as is the long test of `ApplicationMemoryTest`, whose node reached 512 MiB in 4 of 4 runs.
