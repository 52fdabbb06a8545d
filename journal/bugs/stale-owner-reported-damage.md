# A stale owner reported damage, and commands waited for a silent owner

- **Found by** a review of the history reads and of the commands, by a model.
- **Symptom.** An owner that had been replaced could answer `corrupt_data` for a healthy object. A command or a salvage
  delivery waited 60 s for an owner that had failed without closing its connections.
- **Cause.** A later owner deletes blobs, and only two commands checked for that. Forwarded commands ignored revocations.
- **Fix.** `OwnerHistoryReader` reports damage only if the head still holds its claim, and otherwise `unavailable`.
  A forwarded command ends with an unknown outcome when a node on its path is revoked.
- **Cost.** One read of the head for each failed read.
- **Test.** `StaleOwnerTest` covers the reads.
