# One assessment of the bucket, and layers without upward dependencies

**Problem.** Two wrappers observed every bucket request for two trackers, `BucketProgress` and `RequestStalls`. `LookupProgress` derived further
verdicts from the first, and `BucketHealth` probed for the second. "Outage" had four definitions in three packages.

**Decision.** `BucketAvailability` observes each request once. The verdicts turned out to imply each other, so they are one ordered level for reads
and one for writes. Stalls stay separate state in that class: a probe or an answer of the same kind and size ends one, while only a real
success ends an outage, and any in its direction does. `BucketFaultLocator`, the former `BucketHealth`, only decides whose fault a stall is.

No threshold changed, and the 281 simulated cases on outages, overload and health passed unchanged. The gain is structure rather than size:
31 lines. The admin port's `BucketHealth` remains, because it describes failures before a node has a core.

**Layers.** `ArchitectureTest` now requires the order `shard`, `object`, `session`, `storage`, `cluster`, `log`. For `log` there were two options.
Moving leases, membership and the shared context below it would have changed the imports of most files, and left a layer without a subject.
Replication is a protocol between members, so it moved up to `cluster` instead, and the journal got a context of its own.
