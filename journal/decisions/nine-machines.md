# The peak on nine machines

## Questions

One machine of 32 cores has no idle CPU at 150,000 writes/s, because the generators and the emulator share it with the
nodes. It therefore cannot answer these:

1. Do 9 nodes of 8 cores in three zones carry 150,000 writes/s, and at what p99, beside the bare relay on the same machines?
2. Do they carry it through the loss of a zone, when each survivor has 25,000 writes/s, and how long is the stall?

The machines' packets pass a user-space tunnel. A run of 3 nodes at the same load a node comes first, to find whether the
tunnel can carry that load at all.
