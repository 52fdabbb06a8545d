# Forwarding through a gateway, or moving to the owner

## Problem

With three nodes, two thirds of the sockets enter at a node that does not own their object. Each of
their writes passes that node's loop twice, and a TLS link in both directions.

## Options

- **Forward.** The socket stays where it entered.
- **Move** (commit 224c2fc). The client reconnects to the `ownerUrl` of a Welcome.

The machine and command are those of [the batching entry](batching-delay.md), with `--warm-up 2s` and
before the spin. Each cell is the range of three alternating runs.

| | Forward | `--move-to-owner` |
|---|---|---|
| 2,500/s: p50, p99, ms | 0.95–1.04, 3.1–3.3 | **0.78–0.93**, 2.1–4.0 |
| CPU, µs a write | 851–926 | 785–849 |
| 150,000/s: p50, p99, ms | 2.3–2.5, 11–17 | **1.3**, 6–12 |
| CPU, µs a write | 58–60 | 58–61 |
| Saturation, 1,000/s | 425–507 | 438–528 |

## Wrong guess

Moving was expected to save a third of the CPU. It saves none at 150,000/s, and the ranges at saturation
overlap. The gain is in latency: 1 ms of the median under load.

## Choice

Both. Moving is an option of the two client libraries and of `tenure bench`, and is off by default. It
needs a public URL for each node, costs a second handshake, shows other participants a leave and a join,
and ties the socket to the owner, so a failover breaks it instead of reattaching it. Over the Internet,
1 ms is not worth that. For a busy client in the same data center it is.

A move that gets no Welcome is not repeated, so a client that cannot reach the owner keeps forwarding.
