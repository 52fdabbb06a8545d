# An `Idempotency-Key` counts as new once many later keys have expired

- **Found by** a review of the documented limits, by a model.
- **Symptom.** A request applies twice if its key is repeated after 24 hours, and after about 65,000 later keys of the object have expired too.
- **Cause.** The table of expired keys is bounded at 512 KiB.
- **Fix.** A request states the time of its first attempt in `Idempotency-Time`. An unknown key runs only within 12 hours of it, on either side. That window is one lifetime long, so the client's clock need not be right.
- **What remains.** A key without a time is an opaque string. Two sets of used keys that leave the same bounded state differ in some key, which must be refused in one run and applied in the other.

| Rejected | Why |
|---|---|
| Keep every fingerprint in the state | One keyed write a second adds 250 MB a year, until the object refuses all new keys for good. |
| Move fingerprints to blobs, behind a Bloom filter | The filter grows with the keys too, or its false positives do. A new key then needs the bucket, and is refused in an outage. It would move the bound far out, at the cost of a blob kind in collection, backup and export. Not built. |
| Keep 16 times as many fingerprints | It only moves the bound. Expiry is part of the replay, so histories of earlier formats would need the earlier bound. |
| Read the time from a key that is a UUID of version 7 | It needs no header, but refuses programs that use an old row's id as the key. |

- **Why it was moved to the fault model.** An exact answer for any number of opaque keys needs storage that grows with them. In the state, that ends in a limit
  at which a program that follows the docs is refused for good. In the bucket, a new key's write needs a GET of 25 ms, and fails in an outage, which a resident object is promised to outlast.
  So a node must forget, refuse, or depend on the bucket. It forgets, and only a key that is over 24 hours old and whose sender did not state a time.
  This is a choice between promises, and not a lack of evidence like the other rows.
- **Why it is a known issue again.** A review by a model that wrote none of this confirmed the counting argument, and found no hole in the fix: the expiry clock advances by at most an hour for each record, so a clock jump expires nothing early.
  It rejected the classification. The case needs no fault. The evidence exists, in the key's own record, for as long as the history is retained. And the alternatives were overstated: only keys without a time
  would have to be refused, and behind a filter only its false positives would read the bucket, whose refusal in an outage the promises allow. Forgetting is the cheapest choice, and stays, but it is a wrong answer.
- **Why it stays open.** The manual promises that an outage does not affect a resident object, and a bounded filter ends up sending most new keys to the bucket. [The proof](../decisions/expired-idempotency-keys.md#why-no-number-suffices) covers that design too.
- **Tests.** `IdempotencyTimeTest`, and an expected failure in `ExpiredRequestsTest` for what remains.
