# An unused store that was still loading kept an ended tab's writes

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A page opened two stores at once and used the second, while another running tab had a stored write. The client never adopted
  an ended tab's write, which replaced a later, confirmed one after the next reload.
- **Cause.** The first store had the lock, but offered its records only after it had read them. The second finished first, and later only tried the lock.
- **Fix.** A page's opens and discards of one object and principal lock and read in sequence.
- **Cost.** Concurrent opens add their waits for a running tab's lock, of 500 ms each.
- **Test.** `offline-store.test.ts`, "a client continues the writes that a concurrent open has locked beside a running tab".
- **See also** [the case of a connected client](unused-store-beside-connected-client.md).
