# A lease's expiry and its revocation are separate

## Problem

With the default lease of 38 s, every object paused about 37 s into a bucket outage. Public outages have lasted over an hour.
The duration could not simply be raised: about 25 timers derived from it, among them the revocation of a lease that nobody
renews, the exclusion of a failed follower, the zone rule and the wait of `status`.

## Decision

Seals and compare-and-swaps fence an owner, so the expiry matters only where those cannot be had: a recovery without a quorum (R10).
The lease now lasts 310 s, and every other timer derives from the *revocation timeout*, `min(duration, 38 s)`.

The timeout is a function of the stored duration, so no format changes. A node of the previous release reads the true duration. It therefore
waits long enough before it declares a loss, and is only slower to revoke a silent lease whose followers do not.

## Cost after a double failure

| Lease | Outage served | Wait without a quorum | After `give-up-disk` |
|---|---|---|---|
| 38 s | 30 s | 600 s | 47.5 s |
| 310 s | 300 s | 600 s | 387.5 s |
| 76 min | 75 min | 95 min | 95 min |

The waits are 1.25 durations or the grace period. `LeaseDurationScenarioTest` checks the 387.5 s. Two disks that are lost during an outage
also take more writes with them: all since its start.

## Options to lower the cost

| Option | Result |
|---|---|
| A default of 8 minutes, the most that the grace period hides | Rejected: `give-up-disk` would wait 600 s for no stated target. |
| A default of 308 s, the former margin | The margin was exact to the second for a hanging bucket; two more cost 2.5 s. |
| Serve beyond 38 s only with both followers, so that one sealed disk proves the pause | Rejected: one node lost in an outage would stop the objects of two more. |
| Followers extend the lease | Rejected: a recovery that lacks those followers cannot know the expiry. |
| Skip the wait if the owner's address refuses connections | Rejected: a firewall refuses too, and the owner would go on confirming. |
| A margin below 1.25 for long leases | Rejected: it covers the rate of a clock, which does not improve with time. |
