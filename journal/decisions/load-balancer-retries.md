# A balancer sends a write at most once

## Problem

The shipped nginx file relied on nginx's defaults, and the tests sent only WebSockets through it.

- nginx counts PUT and DELETE as idempotent, and resends them after the node dies. They applied twice.
- It has no active checks. A restarted node listens before it can serve, and its 503s reached clients.
- A paused node's kernel accepts connections, so requests waited for the read timeout of 120 s.
- Every line of the error log has the request line, with `?token=`.

HAProxy resent nothing, but took two checks of 15 s to leave a paused node.

## Options for nginx

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| `proxy_next_upstream error timeout http_503` | It cannot tell a failed connect from a lost answer, or a starting node's 503 from an object's. |
| `proxy_next_upstream off`, and retry from `error_page` if nothing was sent | It solves the kill only. Intercepting a 503 discards its body, also when no retry follows. |
| Add `Idempotency-Key: $request_id`, and retry everything | Every write stores its reply for a day, and pushes out the keys of real users. A pause still needs a timeout below a legitimate wait of 30 s. |
| A node listens only when ready | `/live` and `/ready` on the client port are documented for a starting node. It does nothing for a pause. |
| Check before each request, and remember failures (`max_fails`) | After `fail_timeout` the trial may be the request instead of its check, so some request still meets the paused node. |
| **Check before each request, and remember nothing** | Chosen. |

`auth_request` sends HEAD `/ready`, which is safe to retry with a short timeout. Without remembered failures the
hash is deterministic, so after a first-try success the request uses the same upstream and its pooled connections.
Otherwise it goes to the address that answered. The costs are a round trip for each request (not measured), and
2 s for each request of a paused node's objects.

In both files, a failure of all checks lets requests through. A short check timeout would otherwise turn a busy
fleet into an outage, which was the reason for HAProxy's 15 s.

## What went wrong

The first check passed on the request's `Content-Length` without its body. The node then took the start of the next
request on that connection for the body. A test with a body on a pooled connection found it.

## Results

Three nodes behind both balancers, with 24 clients that each add to a counter without `Idempotency-Key`; one run,
on a loaded machine.

| Phase | nginx | HAProxy |
|---|---|---|
| 9 clean restarts | 27,520 writes, none failed | 32,280 writes, none failed |
| 3 kills and a pause | No increment applied twice | No increment applied twice |
| 20 new writes, 4 s into a pause | 2.0 s | 18 ms |

Before the shutdown delay, HAProxy reset 1 write in 27 clean restarts: the handover was shorter than its check
interval, and the node closed a pooled connection as a request arrived. Hence `ShutdownDelay`.

Four writes that began just before the first kill ended as `outcome_unknown`, and are counted with the kills.

A wrong guess: positions that advanced by 3 for each PUT, for about 10 s after a failover, looked like resends. The
counters' values showed that they were not.
