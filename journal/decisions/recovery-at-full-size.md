# Recovery at full size

## Questions for a cluster

One machine cannot run 60 nodes at 150,000 writes/s, cannot lose power, and gives starting nodes no CPUs of their own. So it cannot answer these:

1. On 9 machines with their share of the bucket: where does a restart's time go when each node has its own slow cores, and do the scripts work?
2. On 60, after each large change: which costs grow with the fleet, and what is the next bottleneck of a restart, a zone's loss, an outage's end and a mass creation?
3. On 60, old and new on the same machines: are these within twice their limits?
