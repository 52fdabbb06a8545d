# Several tombstones with very many senders end a small node

- **Found by** a review of the code, and reproduced on a real node with prepared tombstones, both by models.
- **Symptom.** Two deleted names with 1.3 million senders each, the most that a head keeps (52 MB), were requested at once. A node with a heap of 256 MiB ended. It survived one such name, and eight with 400,000 senders each. A node of 1 GiB survived eight of the largest.
- **Cause.** A head is read, decoded, claimed and encoded again before anything reserves memory for it.
- **Failed attempt.** Decoding and encoding each waited for a reservation. The node still ended with two names; the decoded heads of activations in progress had none.
- **Rejected.** Refusing new senders, as [new keys are](deletion-exhausted-heap.md): senders never expire, so a name that works today would never take their messages. Dropping senders would apply their messages again.
- **Second failed attempt.** A read of a head over a quarter of the budget failed with `overloaded`, before decoding. The node survived two names, but it would also refuse
  the single name that it serves today. Eight names still ended it: their stored heads have 29 MB each.
- **Fix.** A head is read with a size bound, and the S3 client drops a larger response after its headers. The reader then reserves four times the stored size, and reads it again without a hedge.
  An activation holds that reservation until the object is resident and counts its head itself, so the next large head waits for an eviction. An ordinary head costs no further request.
- **Not built.** Moving the applied work to a blob would keep heads small, but adds a blob kind to collection, backup and export, and released heads must still open.
- **Test.** `LargeTombstoneTest` (long) requests eight such names at once, and then gets an answer from each.
