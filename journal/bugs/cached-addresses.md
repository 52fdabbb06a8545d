# A changed address paused nodes

**Found.** An independent test of store and machine faults, by a model. A store or a peer that returned under a new IP
address stayed unreachable for 30 s.

**Cause.** The JVM caches an address for 30 s, and a failed lookup for 10 s.

**Fix.** Both last 1 s. While lookups fail, the last address stays in use for 30 s.

**Cost.** Up to one lookup a second for each host name, while connections are opened.

**Test.** `AddressChangeTest`.
