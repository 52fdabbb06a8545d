# After a Move, writes ran with claims that a Refresh had replaced

**Found by** an independent test of the clients, by a model.

**Symptom.** A client refreshed from editor to viewer during a Move. Its next writes had the roles viewer, editor and viewer.

**Cause.** The Activate gives the connection the principal of the standby's Hello. The Java library [repeated the Refresh](java-refresh-lost-in-move.md),
but the node forwarded the following Sends while the access rule ran. The TypeScript library did not repeat it.

**Fix.** A socket's first Send or Query waits until the Refreshes before it are checked. The TypeScript library sends the replaced socket's
token on an open standby, after a Move or a hedge, if that token was requested later.
The order of the provider's answers was tried first; an independent test showed that a delayed answer then replaced a newer token.

An independent test also showed that a hedge kept its own token if it became the primary before its socket opened. It now sends the newer
token in its Hello, unless that has expired by then. The Java library asks its supplier only when it sends the Hello, so it has no such gap.
That alone did not pass the test: its primary asked first, but got the token that was issued last. No order of overlapping requests proves
which token is newer, so the new socket then requests another one at once.

**Fixed later.** `TokenSource` runs one request at a time, so requests no longer overlap, and the last answer has the newest claims.

**Cost.** That call, and the frames behind it, wait for the access rule. Until the rule returns, the connection itself has the principal of
the Hello. Earlier nodes do not wait.

**Tests.** `AccessTest.runsTheFirstCallOfAnActivatedStandbyWithItsLastToken`; `connection-move.test.ts`, "repeats a Refresh on the new
socket only if requested later"; `attempt.test.ts`.
