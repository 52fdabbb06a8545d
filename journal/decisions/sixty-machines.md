# The peak on sixty machines

## Questions

The only run at the required size was of 0.1.0. It had stalls of 4.7 s without a fault, which were never traced. One machine cannot run 60 nodes
at 150,000 writes/s, and cannot lose power, so it cannot answer these:

1. Do 60 nodes still stall at the peak, and is their p99 within twice that of the bare relay on the same machines, or of 3 nodes at the same load a node?
2. How long do writes wait after all nodes have lost power, with 40,000 live boards and a bucket that allows 3,500 PUTs/s?
3. How long does a rolling restart take, and are the sockets at their owners afterwards?
4. Is every confirmed write there after the loss of a zone? The run on [nine machines](nine-machines.md) could not check that.

The tunnel between the machines carries 2,500 writes/s a machine, so the load needs as many generator machines as nodes. Three of each come first, as the reference.
