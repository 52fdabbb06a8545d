# A resend after 24 hours was applied again

- **Found by** an independent test, by a model.
- **Symptom.** A client returned after 25 hours with an unanswered write, and got a Confirm at a new position.
- **Cause.** Only the open compared the resend's age with the deduplication entry. The record of its own `onOpen` then expired the entry. The gateway also forgot the age at the first answer, although a repeated answer renews nothing.
- **Fix.** A session keeps the client's last number from its open, and never runs a Send up to it. The gateway presents an age of over 12 hours until a Send is newly applied.
- **Tests.** `LateResendTest`.
