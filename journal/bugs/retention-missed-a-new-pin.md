# A retention missed a pin that was set during its checkpoint

- **Found by** an independent test of the history commands, by a model.
- **Symptom.** A pin was confirmed, and its state was read, while a checkpoint waited for the bucket. Afterwards the state was gone.
- **Cause.** The cut used the pins of the snapshot that was captured when the checkpoint began.
- **Fix.** `Retention` reads the pins again between turns, after the uploads and the choice of the cut. The bytes of a head
  that has been sent cannot change, so the cut takes effect at that moment: no later read returns a state that it removes,
  and a later pin is one of a removed state.
- **Cost.** A checkpoint cuts nothing if a handler runs for over a second at that moment, or the object is stopping.
- **Test.** `PinRetentionTest`.
