# A command that had timed out ran later

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** `delete` timed out on a node without the bucket, and was repeated through another. When the first node reached
  the bucket again, it erased the new object with 50 confirmed writes.
- **Cause.** The timeout only answered the operator. The reads and the forwarding went on without a limit.
- **Fix.** A command has a deadline, which each step checks. The echo that precedes a forwarded command returns the target's
  monotonic time, so the deadline needs no wall clock. Both fields are trailing bytes, and are used only if the echo has its own.
- **What remains.** A node of the previous release ignores the deadline. A command that has started still finishes; the object
  confirms no later write before it.
- **Cost.** None.
- **Test.** `OperatorDeletionTest`.
