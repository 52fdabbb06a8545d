# A wrong clock erased retained history, and broke selection by time

- **Found by** a review of the promises, by a model, and then shown on real processes.
- **Symptom.** With a node's clock two hours behind, a retention of one hour erased versions that were seconds old. After a
  clock had been an hour ahead, `restore --at` omitted later writes.
- **Cause.** A write's time came from its owner's clock, unchecked.
- **Fix.** `StoreClock` bounds the store's time by the `Date` headers of the last 16 responses. A node whose clock is over a
  minute outside those bounds uses the store's time, also right after a jump, and logs a warning. The emulator now sends the header.
- **What remains.** An error of up to a minute, stamps that are already stored, the clocks of commands and of application code,
  and a store without the header.
- **Cost.** If the store's clock is the wrong one, all nodes follow it, so `--check-clock=false` exists for such a store.
- **Why a wrong store is followed.** A node that is ten minutes ahead of a correct store sees the same two clocks as a correct node
  beside a store that is ten minutes behind, so no rule is right in both cases. A vote of the peers does not separate them for one
  node, as in the case above, or for nodes with one time source. To keep the local clock would bring back the erased history.
- **Why an error under a minute remains.** Writes after a stamp in the future get that stamp, because an object's times do not fall
  and its index is ordered by them. A lower tolerance would shorten that, down to the header's resolution of a second, but nodes
  would then follow every store that is a few seconds wrong.
- **Test.** `StoreClockTest`.
