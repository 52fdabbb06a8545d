# Model checking and fuzzing

## Two models instead of one

The simulation samples schedules of the real code. A model covers every schedule of a small abstract
case, which is where a rule itself can be wrong. The log alone has 17 million states with two writes,
and a head has 4.9 million with three. We did not try their product. `heads.pml` instead assumes
exactly what `log.pml` asserts: a closed log keeps every committed write, and nothing commits beyond
its end or passes a barrier afterwards.

Two reductions keep the head model small. A history is a bit mask of writes. An ETag is one bit for
each writer, "still current", which is sound because R4 makes every body unique; a counter would make
equal states distinct.

| Model | Size | States | Result |
|---|---|---|---|
| log, five ensemble changes | 1 write | 40,000 to 530,000 | pass |
| log, five ensemble changes | 2 writes | 0.6 to 17.1 million | pass |
| heads | 2 nodes, 3 writes, 3 epochs | 4.9 million | pass |
| heads | 2 nodes, 4 writes, 4 epochs | 82.4 million | pass |
| heads | 3 nodes, 2 writes, 3 epochs | 89.5 million | pass |

No rule had to change. All 25 mutations fail. With two writes the log's mutations took up to 21 million
states and 105 s in all; one write finds all but one, and the whole check takes 60 s on four cores.

The least obvious mutation is `DRAIN_TRUSTS_SUPERSEDED`. A drain that loses its CAS may not assume
that another node has claimed the object: the winner can be a late checkpoint of the dead owner,
which leaves a tail behind.

## Rules that changed later

The zone rule of R1, the foreign bytes of R4 and the repair of a head in R18 were modelled after they were written, in `zones.pml`,
`writes.pml` and `repair.pml`. Two assumptions bound these models. A writer gets one spurious rejection, since R4 takes an error page
beside two for the key's content. And a head is not rolled back behind a successor's claim while the previous owner's write is unresolved:
by reading, that owner replaces an earlier head without a barrier or the witness.

## Fuzzing

Every stored format has a checksum, so a fuzzer that mutates stored bytes tests only CRC32C. Each
target therefore takes the content, and compresses and checksums it itself. A unit test requires each
target to accept a seed, which guards that. The targets also use what they parse: they apply records,
scan every table, and encode and decode again.

The binary storage formats and both frame codecs had property tests already, and Jazzer found nothing
in them. It found two classes of defect elsewhere, both unchecked exceptions that named nothing:

- A principal, an object id or a stored response with an invalid value escaped from its decoder as an
  `IllegalArgumentException` or a `DateTimeException`. These were reached only because one target finds
  every static decoder by reflection.
- A lease or loss record with a null field was accepted, and failed later. 430,000 inputs missed this,
  since byte mutations rarely replace exactly one JSON value. We suspected it from reading the code, and
  seeds with one null field each showed it at once. The mapper now refuses nulls.

After those fixes, `bin/fuzz 120` ran 94 million inputs over the 14 targets, from 1.8 million (`head`)
to 19.8 million (`bucket-keys`), with no finding.

## The remaining parsers

The handshake (420,000 inputs) and the TOML file (13,000; picocli builds its model for each) had no finding.
Several peer messages are parsed inside their handlers, so `peer-messages` starts a simulated cluster for each
input. I expected that to be too slow, but it ran 131,000 inputs in 90 s, with no finding in the product.

In 0.1.0 a node stopped for a malformed frame of an authorized peer, because a handler might have acted on part of
it. That let one faulty node stop all the others. Handlers now decode before they act, so the frame can be treated
as lost, which every protocol tolerates. A call with a malformed reply fails. A link packet holds many messages, so
its link is reset. Separate decoders in the messenger's interface were not built: they cost an object for each
forwarded message. The simulated network now truncates frames.

The import had three findings within seconds, all in `hostState`, which was trusted once its checksum matched:
an outbox entry that cannot be decoded, a client message numbered 0, and a window with a missing outcome. Each
imported, and then broke the export. Fixing them one at a time only led to the next, so the import now accepts
just the sequences that an export produces. 398,000 further inputs found nothing.
