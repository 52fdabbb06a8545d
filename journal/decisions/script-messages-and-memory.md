# Large messages and memory limits of scripts

## Problem

The Java Yjs example paged a document of any size to the stock client. The one on the real library must send one message, since
[a partial document erases formatting](yjs-on-the-library.md), and a message had to fit in a frame between peers: 30 MiB. Stored documents therefore stopped opening.
A document of 30 MB also ended a worker with the default limit, which was the node's share divided evenly among eight workers.

## Large messages

| Option | Verdict |
|---|---|
| Pages above 30 MiB only | It brings the erased formatting back for the largest documents. |
| The worker passes the whole message to the node, which sends fragments | Newcomers to a document that is being edited each get other bytes. Those would fill the node's heap, and that ends the node. |
| The worker writes it to a file | Slow readers could fill the journal's disk. |
| **The message stays in the worker, and the node reads a fragment when the client has room** | Chosen. |

The transfers that send a state to a subscriber already had the flow control, and hold later output back. A message became one more kind of transfer, and
no new peer frame was needed. The worker needs no notice from the node to free a message: it ends with its last fragment, its socket or its instance.

Messages of up to 4 MiB keep the old path, because a broadcast would otherwise cross the worker's socket once for each client.

Not fixed: `y-websocket` gives a message 30 s, so a slow link cannot load a large document. That package's own server has the same limit.

## One limit for all workers

The node samples the workers four times a second, and tells each the limit less what the others hold. An even share is assured.

**What failed.** With a heap of 1 GiB on a large machine, the limit comes from memory outside the heap. Counting the workers in full, up to half of the budget,
made the node refuse every transaction of an upload of 28 MB. Their use now counts in proportion, so that they reach half of the budget at their limit.

## Who leaks

The watchdog names an object only if one task has allocated much. A timer that keeps a megabyte at a time ended the worker, and all its instances, without a name.

- Attributing the growth of resident memory to the running object blames the busiest one, whose garbage is harmless. Rejected by reading.
- A heap snapshot takes longer than the leak needs to reach the limit, and doubles the memory. Rejected by reading.
- **An experiment**, chosen: near the limit, end the instance that has allocated most, collect, and measure. A reset costs an innocent object no more than the end of its worker would,
  and only the freed memory leads to a quarantine. A leak in module variables frees nothing, so it names nobody.

## Found on the way

- The node tested whether an abort had the property `repeatsEvents`, and the worker always sent it. So a request that called `ctx.abort()` ran four times.
- `tenure history` omitted the changed bytes of pages, so most SQL transactions looked empty.
- 1,650 seeds with a simulated worker found no defect of the pipeline. Three failed because the fake, unlike a worker, rejected a message for a socket that a reset was closing.
