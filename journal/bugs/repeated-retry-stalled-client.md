# A repeated Retry stalled a client's writes

- **Found by** an independent test, by a model.
- **Symptom.** After Retry(N), Retry(N) and Confirm(N), the socket stayed healthy and no later write was answered.
- **Cause.** A rebuilt runtime forgot that it had asked for N. The gateway then dropped every later Send until N came again, which a client never repeats once it is answered. The owner's filter after a full mailbox had the same flaw.
- **Fix.** The session remembers the request, and an answer advances both filters. Neither library needed a change.
- **Tests.** `SessionRoutingTest.forwardsTheNextSendAfterARetryForOneThatIsThenConfirmed`, and a conformance trace for both libraries.
