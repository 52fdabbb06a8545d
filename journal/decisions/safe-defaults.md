# Safe defaults

## Loopback was taken for authorization

A node on loopback admitted everyone to a type without an access rule, and a tokenless admin port
erased objects. Behind nginx's default `proxy_pass` on the same machine, that is the whole internet.

| Option | Result |
|---|---|
| Detect a proxy by `Host`, `Forwarded`, `X-Forwarded-For` and `X-Real-IP` (0.1.0) | The wrong guess was that a proxy leaves a trace. By default nginx sends none of these, and sets `Host` to the upstream's loopback address. The whiteboard's rule and the admin port did not make even this check. |
| Generate an admin token into the data directory | Local commands would need the directory's path and its owner's rights, and types without a rule would stay open. |
| `--allow-anonymous`, which `tenure dev` sets | Chosen. The detection is removed. |

Health, metrics and one node's counters stay open on a loopback admin port, for a local Prometheus.
`/api/fleet` does not: it lists addresses and loss records, and reads the bucket.

The setting `tenure.loopback` is gone rather than redefined, so a rule that was copied from the old
whiteboard fails closed.

picocli sets a boolean option that appears on the command line to the opposite of its default. With
`TENURE_ALLOW_ANONYMOUS=true` as the default, the flag would turn itself off. Each switch therefore
has the fallback value `true`.

## A journal in memory

A data directory on tmpfs gave a warning, and the node counted as one of a write's two disks. It is
now refused without `--allow-tmpfs`. `dev` passes that option only if its own directory is on tmpfs,
as `/tmp` is on several distributions: its bucket then disappears with its journals.

## A `noexec` temporary directory

Netty falls back to Java code when its libraries do not load. zstd-jni cannot, and it was first loaded
by the first upload, after the node had reported ready. The start-up checks and `doctor` now load it.
