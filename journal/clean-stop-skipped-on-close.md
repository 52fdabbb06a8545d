# A clean shutdown closed plain sockets without `onClose`

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After SIGTERM to the owner, a plain socket closed with 1012, and what `onOpen` had stored for it stayed.
- **Cause.** A stopping object detached all sockets after its last turn, as if they resumed at the next owner. Plain sockets never do.
- **Fix.** Before a release or a transfer, the object rolls back an unfinished copy, detaches its plain sockets, and runs their `onClose` in final turns. It admits no other work.
- **Cost.** Such a stop takes up to 2 s longer, plus a turn that is running then.
- **Open.** As for [a socket that is lost with its owner](unpaired-open-and-close.md), `onClose` does not run after those 2 s, or if the object hibernates or waits for memory. A stop does not wait for a reload, whose failure would release the object before a restore's edit.
- **Tests.** `PlainSocketStopTest` and `PendingOperationTest.onCloseDuringAStopSeesNoPartOfACopy`.
