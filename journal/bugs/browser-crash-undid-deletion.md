# A browser crash undid an `object_deleted`

- **Found by** the fault simulation, once its browser crash undid overwrites in `localStorage` again.
- **Symptom.** A write that only `localStorage` had came back, and was offered for the deleted object's successor.
- **Cause.** The deletion went to IndexedDB only if `localStorage` refused it.
- **Fix.** It always goes to both.
- **Tests.** `offline-store.test.ts`, "a browser crash that undoes localStorage does not undo object_deleted".

## What remains, and why no store can prevent it

A crash in the moment after `object_deleted` undoes both records. "a browser crash right after object_deleted does not undo it" is expected to fail.

Take two runs that are equal until the frame arrives. In one the browser crashes just before it, and in the other just after it, before any write has reached the disk.
A page cannot write to the disk synchronously, and even that would take time, so the second run exists for every design. Both leave the same disk. If the browser restarts offline, its next page
has nothing else to read, and so behaves the same in both. It cannot tell the first run from any crash of a tab whose object still exists, after which the store must return the writes and the mirror. So it returns them in the second run too.

| Option | Result, by reading |
|---|---|
| Mark the data as unverified while a client is connected, and load it after a crash only with a Welcome | It hides the data after every crash of a connected tab, which breaks the store's main promise. |
| Report `object_deleted` only when IndexedDB has the record | The data returns after the same crashes; the application has only not been told. A frozen tab can block IndexedDB for 60 s, during which the deleted mirror would stay readable. |

Once it is online, the client learns of the deletion like a browser that was offline during it.
