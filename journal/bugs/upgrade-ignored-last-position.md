# A WebSocket upgrade ignored `Tenure-Last-Position`

- **Found by** an independent test of the HTTP interface, by a model.
- **How it showed.** A plain socket opened although the header named a write that was not in the history.
- **Cause.** The gateway parsed the header for every request, and passed it on only for HTTP handlers.
- **Fix.** An upgrade with the header gets 400. A 409 would need the owner's answer, and an upgrade is answered before the owner is known.
- **Test.** `BadInputTest.refusesAnUpgradeWithALastPosition`.
- **Cost.** A valid position is refused too. The client checks it with an HTTP request, or in a `tenure.v1` Hello.
