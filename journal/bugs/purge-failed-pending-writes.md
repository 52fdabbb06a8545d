# A purge failed an applied write and the writes behind it

- **Found by** the random simulation, in 4 of 200 seeds. Its check had then been loosened.
- **Symptom.** A resend whose answer a purge had erased closed the socket with `deduplication_expired`, which also failed the client's later writes.
- **Cause.** The erased outcome did not say whether the Send was confirmed or rejected, and a Confirm could not say that its reply is missing.
- **Fix.** From format 4, a purge keeps the outcome's kind and the payload's checksum. The resend gets a Reject with `reply_erased`, or a Confirm with `isReplyErased`, whose reply throws when it is read. An HTTP answer keeps its request's digest, its kind, status and position, and its repeat gets them in a 409 `reply_erased`. No client of the simulation accepts `deduplication_expired` for a purge any more, and the position of each erased answer is checked.
- **Cost.** The checksum of a purged payload, or the digest of a request, stays for the 24 hours of its entry, as it already did for a Send without a reply.
- **Limits.** The erased bytes cannot be repeated, so an HTTP repeat has an error's status: the first status without its body would be a wrong answer. For the same reason, an earlier client library, which would take the empty reply for the handler's, gets the close as before.
- **Tests.** `ErasedAnswerTest`, and `client.test.ts`.
