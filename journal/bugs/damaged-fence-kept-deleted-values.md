# A recoverer's damaged segment kept deleted values

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A recoverer's final segment got a flipped bit, and the log drained from the disks. After the object's deletion its
  value stayed readable in that segment, whose key is never deleted. `collect` and `verify` exited with 0.
- **Cause.** `LogDrain` emptied only the fences that it could decode, and nothing retries after a drain.
- **Fix.** It replaces a damaged fence by an empty segment that it derives from the lease's closure. The lease is `DRAINED` by then, so no
  entry is needed. For the final slot these are the bytes that an intact segment would have become. An earlier fence gets the log's end
  offset, because its own is unknown: readers count entries, and a late recoverer takes its end from the final segment.
- **Cost.** None. A fence that an earlier release has left damaged stays.
- **Tests.** `DamagedFenceTest` and `LogDrainTest`.
