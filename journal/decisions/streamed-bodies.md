# Streamed bodies

## The problem

An independent test moved Cloudflare projects to Tenure. An upload of 5 MB got 413, the first byte of server-sent events came after 3.3 s instead of
workerd's 9 ms, and a response of 800 MiB [ended its worker](../bugs/bodies-were-buffered.md). Every hop took a body as one array.

## The design

A body can pass a client's connection, an entry's worker, a link, an object's worker and a Java object, in either direction. Instead of a protocol for each
pair, each node has one `BodyStream` for a body, and each kind of end has one adapter to it: `RequestBodyReader` and `ResponseBodyWriter`, `WorkerStreams`,
`LinkBodies`, `HostedRequestBody` and `HostedResponseStream`. A request or an answer only refers to its stream, so routing, mailboxes and commits are unchanged.

| Question | Choice | Rejected, by reasoning and not by a build |
|---|---|---|
| Flow control | Credit for each hop. A node grants only what it has reserved. | One read at a time gives a chunk for each round trip. Credit from end to end leaves the owner's buffer unreserved. |
| The window | 16 times the last chunk, from 4 KiB to 1 MiB | Growing with the volume, as TCP does, gives hours of small events the largest window, and credit cannot be taken back. The first version had a minimum of 16 KiB, which is 160 MB for 10,000 silent streams. |
| The first credit | Only once the reader reads. So an unread body follows a redirect or a refusal to the next owner, and `100 Continue` is sent only to a client whose body is read. | Credit in advance saves a round trip, and loses both. |
| A TypeScript object's output gate | The worker waits for the gate, as for a `fetch`, and then sends the chunks that it read before. They bypass the shard. | A chunk as an operation of a commit saves a message. But the rollback of another event's transaction would drop it silently, and all bytes would pass through turns. |
| A body that a worker passes on unread | The worker names it, and the node connects both ends. | Copying it through the entry's worker |
| A Java object's upload | `Request.body()` refuses a streamed body with 413, and `getRequestBody()` reads any. | An empty `body()` would let an existing application store nothing and confirm it. A second handler makes every application write both. |
| `Idempotency-Key` | Both bodies are complete, as before. | The fingerprint needs the whole request before the handler runs, and a repeat needs the stored response. |
| A client's FIN | It ends a response that has been silent for 1 s. | Ending at once breaks clients that close their input after the request. Never ending keeps a silent stream for ever. |
| Complete responses of up to 60 MiB | They stay one message, which the node admits. | As streams they would wait in the worker for slow clients, and fail in a move. |

A WebSocket from an entry or an object to an object is one call with two streams of frames (`socket-tunnel.ts`). It needed no change in the node.
`McpAgent` of `agents` 0.36 then answered a tool call over both of its transports without edits. The price is that its object cannot hibernate.

### The worker's own `Request` and `Response`

Node's classes do not tell whether a body is complete, and build a stream and a signal in every constructor. The worker's own classes keep bytes and
header pairs until the program asks for more. `streams.test.ts` compares 25 cases with workerd.

## Wrong guesses

- The wait for the output gate seemed sufficient, because the input gate keeps the sender out of other code's transactions. It lets the sender in after 250 ms if the transaction awaits its own `write()`, and the gate does not wait for uncommitted writes. The sender now also waits for such a transaction.
- The rule for a client's FIN did not apply with TLS, where the gateway holds back the `close_notify` and the FIN until the response has ended. A silent stream stayed open after its client had left.
- A sender read its whole credit in one task, which held up its worker for a source of small chunks. It now yields after 64 chunks or 256 KiB; the rates below are from before that.
- Deciding by the size of the undecoded input whether a chunked body is over 4 MiB counts its framing, and would have refused one of exactly 4 MiB.

## Measurements

`typescript/test/stream-benchmark.ts`, with three nodes and the client on 8 cores of a quiet AMD EPYC machine, Node.js 20, one body of 1 GiB at a time, in three runs.
The first byte is that of 200 requests, each on a new connection.

| Producer or reader | Download, MB/s | Upload, MB/s | First byte: p50; p99, in ms |
|---|---|---|---|
| The entry | 431, 583, 491 | 530, 572, 508 | 5.7 to 6.0; 12.2 to 18.7 |
| An object on the client's node | 192, 246, 245 | 572, 593, 564 | 6.4 to 6.9; 11.6 to 18.3 |
| An object on another node | 244, 230, 257 | 444, 443, 457 | 7.1 to 8.3; 13.6 to 15.2 |

The largest worker grew from about 160 to 226 MiB. With bodies of 5,000 MiB on four shared cores it grew from 147 to 210 MiB, each node had a heap of 1 GiB,
the rates were 153 to 381 MB/s, and the first byte's p99 was 18 to 27 ms. An object's download has half of the entry's rate, probably because the sender reads
its whole credit, and then waits for the gate. Java objects and workerd were not measured.

### `stub.fetch`

Writes of 250 bytes to 1,000 objects in a closed loop, with three nodes on 6 cores, for 4 s after 25 s of warm-up. The CPU is that of the nodes and their workers,
including compilation. Old and new ran alternately; the new runs shared the machine with two other clusters, on other cores.

| Build | 256 connections: requests/s | CPU for each, in µs | Of that, the workers' main threads | 16 connections: p50, in ms |
|---|---|---|---|---|
| Before streams, `c6909e22` | 3,252, 3,622, 3,826 | 1,767, 1,537, 1,485 | 858, 802, 787 | 8.5, 9.6, 10.2 |
| With streams | 5,430, 6,086, 6,200 | 994, 895, 880 | 268, 249, 262 | 7.5, 6.6, 6.4 |
| Also pacing the entry's requests, `c3298fb9`; removed in `1a4f418b` | 5,536, 6,328, 6,248 | 940, 860, 859 | 262, 255, 256 | 8.2, 7.5, 6.8 |

Letting an entry's requests wait up to 4 ms for each other on a busy node saved 2 to 5% of the CPU, and cost 0.4 to 0.9 ms in every run with 16 connections.
The goal of 400 µs is not reached. The nodes take about 600 µs, spread over the shards, the HTTP threads, the log and the workers' I/O threads. A request still has six
worker messages, each of which wakes a reader or writer thread and a shard. The next step is to read and write the workers' sockets on the shard itself.

One worker against a stand-in for its node, with 16 writes through `stub.fetch` in flight, on a loaded machine and Node.js 20:

| Worker | CPU for a request |
|---|---|
| `b760fb52` | 817 µs |
| With its own `Request` and `Response`, and the task scheduler of the same day | 164 and 164 µs |
| Without esbuild's `keepNames`, which defined a name on every closure | 158, 158 and 144 µs |
| With fewer promises in a stub's call | 138 and 147 µs, which is within the noise |

## Left to do

- `request.signal` does not report a disconnect, and RPC passes no streams.
- `FixedLengthStream` and `IdentityTransformStream` have no BYOB reader.
- The shipped balancer files close a stream that is silent for 45 s.
- The random simulation's workload has no streams; `StreamedBodyTest` has its own faults.
- A stream that an object has opened itself counts as I/O, so it keeps the object for only 70 s after its last event.
- A stub's response has no `statusText`, and the headers of a received message are mutable.
- A drain fails an object's streams at once. It could move such objects last.
- A live deploy of Java code has to emit `Effect.InstanceLoss`.
