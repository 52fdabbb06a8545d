# Unconfirmed large replies ended every node in turn

- **Found by** an independent test of memory limits with loads from the user docs, by a model.
- **Symptom.** 40 clients with 4,096 unconfirmed Sends each and replies of 64 KiB caused an `OutOfMemoryError`. The object moved,
  and ended the next node. `memory-by-construction.md` has the first runs.
- **Cause.** A client's stored outcomes are one entry of the state, which had no bound and is encoded in one piece.
- **Fix.** A Send gets Retry while its client has 8 MiB of replies unconfirmed. The Retry follows all earlier answers, so the
  resend confirms them. Splitting the entry would change the stored format, and dropping replies would break deduplication.
- **Cost.** Such a client needs a round trip for each 8 MiB of replies.
- **Test.** `ReplyMemoryTest`.
