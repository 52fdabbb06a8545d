# Objects dropped their state without an image

- **Found by** an independent test on real processes.
- **Symptom.** Of 100 objects of 1 MB that became idle together, up to a quarter hung in a later bucket outage, and their writes ended after 30 s with an unknown outcome.
- **Cause.** The state was dropped first. The image was then skipped if four times its size could not be reserved, was missing while it was queued, and could be evicted for newer ones.
- **Fix.** The [image is stored and pinned first](../decisions/pinned-images.md). Without one, an idle object is released, and one with sockets refuses requests after a second of an outage.
- **Cost.** An eviction frees its memory only after the write, at 64 MiB/s for the node.
- **Test.** `HibernationInOutageTest`.
