# A first Yjs sync outlasted the handler timeout on busy CPUs

**Symptom.** "syncs a newcomer to 500,000 separate deletions" failed twice, at load averages of 77 and about 140. The newcomer's
socket closed before its first sync. The second failure took 14 s, and the node's log had only the slow turn of the upload.

**Cause.** `UpdateMerger` inserted each deletion into a `TreeMap`, with four lookups. On a starved node the sync then exceeded the
handler timeout of 10 s. Nothing showed that, because a timeout was counted but not logged, and a slow turn is logged once a minute
for each object. With the owner confined to one CPU beside 14 busy loops, the test failed in the same way, and the close reason named
the handler that had not returned. The two original failures did not record their reason.

**Wrong guesses.** A stale jar; a lost `SyncTransfer` after a hibernation. Six busy loops on one of two CPUs did not reproduce it.

**Fix.** The merger sorts and then joins the deletions. In a new JVM that takes 104, 122 and 140 ms of the thread's CPU time, against
649, 852 and 822 ms, in alternate runs on a busy machine. A node logs each handler timeout, and the test prints the close reason.
A machine that is slow enough can still fail it.
