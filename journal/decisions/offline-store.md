# The offline store

## Problem

`suspend()` needs a `pagehide` event, which a crash does not give, and it omits the mirrors.

## Several tabs

| Question | Options | Choice |
|---|---|---|
| Whose writes does a new tab send? | All that are stored; or those whose Web Lock is free | The lock. Two senders of one queue advance `confirmedThrough` for each other, and the slower one then fails its later writes as `deduplication_expired`. The price is a secure context. |
| Who saves the mirror? | One tab that holds a lock; or every tab, after comparing positions | Every tab. A frozen background tab would hold the lock and save nothing. |

## Two rules that a crash needs

A stored queue is an old copy of the live one, and the object must still be able to deduplicate it.

- The client reports as confirmed only what the store has deleted. Otherwise a crash in the middle of a long backlog
  leaves numbers whose outcomes the object has dropped, and the successor fails the unsent rest with them.
- A write that is stored as never sent waits until it is stored as sent. Otherwise a resend after 24 hours would be
  applied again. Writes made while connected are stamped before their first save, and do not wait.

## Edits that were never sent

The first store kept one send time for a whole queue, and `deduplication_expired` and `Diverged` failed and deleted all of
it. One edit sent into a dead link thus took 40 unsent ones with it after 13 hours. The mistake was to treat a rejected
promise as telling the application: after a reload, nobody is waiting for it.

| Option | Verdict |
|---|---|
| Resend the unsent rest under a new client id | No. It follows a write of unknown outcome: 40 `extendShape` after a missing `putShape` are all rejected, and so lost. |
| Leave the promises pending until the application decides | No. Every existing program would hang. |
| Reject as before, and hold the writes | Chosen. The unknown ones are held too, because only the application knows which are idempotent. |

The header now has `sentThrough`, so `refused` stays true across a crash. A resent write waits until its held copy is gone
from the store; otherwise a crash would offer it again as never sent. `unknown_type` is retried while writes are pending. The
price is that a misspelled type leaves `await send()` waiting, as a misspelled URL does.

## Sending while the store fails

The stored copy says "unsent", IndexedDB fails, and the client is online.

| Option | Verdict |
|---|---|
| Send anyway (the first design) | If the tab ends before the store recovers and the user returns after 24 hours, the write is applied twice. |
| Wait for the store | Safe, but if IndexedDB stays broken until a reload, the new edits behind that write are neither saved nor sent. |
| Count the age from the write's creation | Every offline edit older than 12 hours would need a decision. |
| Record the progress in `localStorage`, and wait only if that fails too | Chosen. The record has about 200 bytes and no payload. |

A failed save is repeated without the mirrors, which are what usually exceeds a quota. Each save first reads which queue
headers exist, so an eviction needs no special case. After a deletion, a mirror is saved again only when it changes: a
sign-out must not be undone by a tab that has not yet closed.

## Closed tabs and users

- A connected tab looks for free locks once a second. An offline tab does not, so that a reloading tab finds its own edits.
- An adopted queue's position may be in a lost epoch although the adopter's is valid. Keeping only the higher sequence
  hid that. If the epochs differ, one extra Hello presents the queue's position.
- The client cannot read a token, so Welcome names the principal. Binding to the first Welcome alone is not enough: a tab
  that has never connected would bind to the next user. The store's `principal` is compared instead.
- On plain HTTP there are no Web Locks. An open IndexedDB connection could serve as a lock, because it blocks
  `deleteDatabase`, but an error closes it while its tab lives. That [was tried and undone](../bugs/crashed-tab-on-plain-http.md); the whiteboard uses `suspend()` there.

## What the seeded test found

- On the library before the rule for overlapping prefixes, 11 of 40 seeds gave a wrong mirror.
- 6 of the first 500 seeds showed a gap in the Send numbers, and one a duplicate. I took them for faults of the library, but
  the simulated network had delivered messages 25 hours late. Reasoning about the gap did find a real one: a client that
  reports its stale copy's `confirmedThrough` to an object that has forgotten it gets Retry for an answered number, forever.
- Breaking the reset of a mirror's base position after a failed save changed nothing in 200 seeds. A stored position
  below the base already forces a whole rewrite, so the reset was removed.
- Seed 681 applied a tab's edits out of order. They were held while both storages failed, later writes went ahead, and after
  a crash the next tab found them pending. Later writes now wait until the hold is recorded.
