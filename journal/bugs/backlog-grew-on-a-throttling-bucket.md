# The log's backlog grew without bound on a slow bucket that throttles

- **Found by** an independent test on real processes.
- **Symptom.** With a latency of 1.1 s and 70% `SlowDown`, 69 s of writes were not uploaded after 90 s. 0.3.0 stayed near 15 s.
- **Cause.** `BacklogPacer` took each repeated upload of over 2 s for the end of an outage, and returned to the smallest segment, whatever the log had gained.
- **Fix.** Only the upload that starts a backlog does so. Each later segment may have twice what the log has gained during the last upload.
- **Cost.** After a second outage during a backlog, the first segment can have the full size.
- **Test.** `BacklogPacerTest`.
