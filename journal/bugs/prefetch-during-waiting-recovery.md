# A waiting recovery kept other objects from loading

An independent test of recovery, by a model, found it. Two of three nodes crashed together, and each of their objects got one request. The
survivor then activated no other object.

An activation prefetches the state while the former owner's log is recovered. That memory cannot be evicted, and was held for as long as the
recovery waited for a disk.

The prefetches of one log now share a timeout of 3 s, from the first activation of the shard that waits for that log. Then they are dropped, and
no new one starts. The cost: after a longer recovery, the state is loaded again. A waiting activation still counts toward the node's 40,000 lookups.

`BlockedActivationTest.activatesAnObjectWhileRecoveriesWaitForDisks` fails without the fix.
