# Resuming a connection that the application has revoked

## Problem

An owner dies. The application removes a viewer's permission at the next owner and closes `getConnections(tag)`, which is empty, because the viewer's gateway reattaches an idle socket 1 to 2.5 s later. The socket then resumes with its saved subscriptions. Writing the test showed a second case: the revocation commits at the old owner, and the close is lost with it. `RevocationTest` failed in all five of its revocation cases before the change.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Reattach without a delay | It only narrows the race. |
| Run `onOpen` or the access rule again on resume | It misses applications that grant a subscription in a message, and it repeats the writes of `onOpen`. |
| Store every connection in the object | Exact, but each join becomes a write, and queries with tokens would enter the history. |
| Ask all nodes for their sockets before the first handler | Failover would wait for the slowest node, and an unreachable one still needs a rule. |
| Fence saved states | Chosen. |

## Decision

A saved state carries the position at which it was saved. A handler that lists connections while some may be detached, or that closes or changes one, writes a fence in its own record. A state from before a fence does not resume, and its client connects anew, which every application already has to handle.

The host cannot know what a handler would have done with a connection that it did not see, so a list that was only counted also causes a reconnect. Lists in read-only handlers and in `onResume` were exempt at first, since status pages and participant counts would otherwise end most resumptions. That was wrong: both can close sockets, and a moderator's query then missed a detached viewer, who resumed. Every list now fences, and `getConnectionCount` serves the counts. An application that never lists or changes connections after `onOpen`, such as the whiteboard, writes no fence. One that does writes a record per activation and tag.
