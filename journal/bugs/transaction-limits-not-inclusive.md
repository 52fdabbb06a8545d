# Exactly 12 MiB of writes, or 64 MiB of messages, was refused

**Found** by an independent test of the object API, by a model.

**Cause.** An undocumented overhead for each write and message counted against the limits.

**Fix.** The overhead of the first 65,536 is exempt. That of later ones still counts, and is now documented: it keeps a record below 16 MiB and bounds the number of empty messages.

**Cost.** A record can be up to 1 MiB larger.

**Test.** `ObjectLimitTest`.
