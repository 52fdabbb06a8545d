# Deployment files that fail safely

## Problem

Independent tests ran the parts of `deploy/` that can run without a cluster, and read the rest against their tools' documentation.

- A node at its connection limit counted and logged nothing, and failed the manifest's readiness probe.
- The ingress-nginx example hashed the path alone. With one node paused, 18 of 60 clients were still cut off after 30 s.
- Before Kubernetes 1.35 the manifest's zone was empty, without an error.
- systemd waited up to two minutes for `tenure wait` after the node had crashed, and `wait` did not know a token in the TOML file.

## Options

| Question | Option | Result |
|---|---|---|
| Ingress | Add the subprotocol header to nginx's hash key | All clients recover, but the key separates clients with different offers, and the controller is retired. |
| | HAProxy with `server-template` on the headless Service | Not built. Slots follow the order of DNS answers, so two proxies would hash differently. |
| | HAProxy with one line for each pod, in the existing file | **Chosen.** With dnsmasq in place of cluster DNS, 60 clients were served 3.3 s after a pause. After a restart at a new address, the nodes had the same 16, 27 and 17 sockets as before. One run, on a busy machine. |
| Zone | Refuse an empty `--zone` in the node | It would stop fleets that have no zones. |
| | An init container that checks the label | **Chosen.** |
| `wait` | Remove the unit's leading `-` | A timeout would then stop a healthy node. |
| | `--node-pid` and `--node-config` | **Chosen.** Under a user instance of systemd 252, the node was restarted 1 s after an early crash. |

The readiness probe now asks the admin port. The client port still fails `/ready` at the limit, because a balancer that knows other nodes should use them.
