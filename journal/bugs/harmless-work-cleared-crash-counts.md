# Harmless work cleared the crash count of similar work

- **Found by** an independent test of the quarantine, by a model.
- **Symptom.** An `onTaskResult` that ended the process crashed three nodes 14 times in 80 s while other tasks finished, without a quarantine. So did an `onOpen` beside other sockets, and an `onCall` whose payload held the time.
- **Cause.** A fingerprint hashed only the class and the payload. Items without a payload shared one, so any that finished cleared the attempts of all. A changing payload never repeated one.
- **Fix.** A task result also has a fingerprint of its task's id. The shared one stays, so older markers count and crashes of different results still add up.
  The work of a client or a sender has a mark of that sender (`SenderSuspicion`), and so have its continuations. A crash counts against it only in a batch without other senders, and marked work runs in such a batch.
- **Cost.** During a probation, a marker has one more fingerprint for each item. The items of an interrupted batch run one at a time, each with its own commits.
- **Tried and undone.** Every item had a fingerprint of its origin: the socket's principal, path and query, the request's principal, the message's sender, or the caller without the payload. That quarantined healthy objects [during a reconnection](reconnecting-clients-quarantined-a-healthy-object.md) and [beside a crashing caller](crashing-caller-quarantined-its-callees.md).
- **Fixed later.** Crashes in calls and requests that differ in each attempt [are counted too](../decisions/varying-crashes.md).
- **Test.** `CrashOriginTest`. Its two tests of varying work now pass.
