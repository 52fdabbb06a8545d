# A readmitted subscriber read deleted values

- **Found by** an independent test.
- **Symptom.** A client that lost its socket, was refused, and was admitted again within 5 minutes got a value that had been put and deleted meanwhile.
- **Cause.** Only a new subscription or the application's `close` removed its entry in `InterruptedSubscriptions`. The owner saw the end of a token, or a refused Refresh, as a lost socket.
- **Fix.** Every final error of one of its sockets removes the entry. So do the application's refusal with 429 or 503, which the first fix missed, and the end of a socket without a subscription. The entry also expires with the socket's principal.
  The gateway reports a failed Refresh as a principal that expires now, which needs no new message between nodes.
- **Cost.** A client that is offline when its token expires gets the whole state if it has missed a deletion or an overwrite. After a failed Refresh, `onClose` sees that moment as `expiresAt`.
- **Tests.** `SubscriptionTest.continuesNoSubscriptionAfterAnOpenWithoutIt` and `continuesASubscriptionOnlyUntilItsTokenExpires`; `AccessTest.continuesNoSubscriptionAfterARefusedRefresh`.

## What remains

A Hello that the access rule refuses does not reach the owner, so the entry lasts while the earlier token does. `AccessTest.continuesNoSubscriptionAfterARefusedHello` is expected to fail.
An open socket would have received the same values, unless the application had closed it.

| Option | Result, by reading |
|---|---|
| The gateway tells the owner of a refused Hello | It protects nothing: a revoked client that wants the values does not connect until it is admitted again. The host then sees exactly what it sees of a client that was only offline. |
| Continue no subscription | The only complete fix. It is the earlier design, in which [a reconnect took 20 MB instead of 280 bytes](../decisions/catch-up-of-new-subscribers.md), against the promise that a client gets only what it missed. |

A later test found that a Refresh that names another principal kept the subscription. It now ends it as a refused Refresh does; see `AccessTest`, `continuesNoSubscriptionAfterARefusedRefresh`.
