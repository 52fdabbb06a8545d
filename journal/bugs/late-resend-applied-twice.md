# A resend after 24 hours was applied again

- **Found by** an independent test, by a model.
- **Symptom.** A client returned after 25 hours with an unanswered write, and got a Confirm at a new position.
- **Cause.** Only the open compared the resend's age with the deduplication entry. The record of its own `onOpen` then expired the entry. The gateway also forgot the age at the first answer, although a repeated answer renews nothing.
- **Fix.** A session keeps the client's last number from its open, and never runs a Send up to it. The saved connection takes that number to the next owner.
- **Tried and undone.** Letting the gateway keep the age until a Send is newly applied. An independent test showed that a failover hours later then failed a new write.
- **Tests.** `LateResendTest`.
