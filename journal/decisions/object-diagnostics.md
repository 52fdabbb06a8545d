# Finding a slow object

## Problem

A board whose handlers took 1.5 s appeared in no log, metric or status. Such a handler leaves the loop
after a few milliseconds, so the loop's histograms stayed low, and the list of busiest objects ranks by
request rate, which a slow object keeps low. A status request also listed and sorted all objects in one
step of each shard.

## Options

The costs are counted from the code. The rejected options were not built, and no throughput was compared.

| Question | Option | Cost for each turn | |
|---|---|---|---|
| Histograms | Micrometer timers by type and stage | three records, on atomic variables that all shards share | rejected |
| | Plain counters in each shard, copied for a scrape | three increments | chosen |
| Queue time | A timestamp for each item | a clock read and 8 bytes for each item | rejected |
| | One timed item that found the object idle, and one that found it busy | one clock read; two if the turn left the loop | chosen |
| Slowest objects | Rank all objects periodically | none, but it misses an object that has been released | rejected |
| | An object offers itself to a table of ten when its maximum rises | a comparison for each stage | chosen |
| The object in log lines | SLF4J's MDC | a map update at each start and end | rejected |
| | The scoped value that the memory budget already binds | none | chosen |
| Spans | Open and close them around each stage | a context that follows each item | rejected |
| | Create them afterwards, from the times of the histograms | a null check | chosen |

A turn on the loop reads the clock twice more than before: at the first arrival and at its start. All gates
that open together share one read.

## Limits

Timing only the first arrival would report no wait for a burst behind a slow handler, hence the second
timed item. A burst that arrives whole before its first turn starts is still timed by its first item only;
the live view counts the rest.

The live view asks every member instead of reading the head, so that it works in a bucket outage.

Frames and outbox entries have no field for a `traceparent`, so their turns start traces of their own.
