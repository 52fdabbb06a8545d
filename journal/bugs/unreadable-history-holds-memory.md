# Unreadable history kept other objects from loading

An independent test of stores, by a model, found it. The store answered 403 for the history of 60 objects, and readable objects got `overloaded`.

A load reserves its memory first, and each read of a blob was retried without end.

An activation now tries a blob 8 times, waits until the bucket answers for another key, and tries 8 times more. So it still waits out an outage of the
whole bucket. If the blob still fails, the node releases the memory and the object, and answers `unavailable` with the key and the store's status. It
repeats that answer for 10 s without a load. The cost: such an object serves up to 10 s after its history is readable again.

Failing the reload of a hibernating object in the same way was tried and undone: a few seconds of a partial outage then released objects and closed their plain sockets.
After the same tries a reload now releases only its memory, asks for the blob's size until that succeeds, and starts again. It then repeats its reads, and waits for memory like any load.
With real processes and a 403 for the history, another object got `overloaded` before and 200 afterwards, and the waiting write was confirmed on its socket. `BlockedReloadTest` fails without that.

Reads of earlier states [do the same](restores-held-memory-through-an-outage.md). The preparation of a move was not changed.

`BlockedActivationTest.activatesAnObjectWhileTheHistoryOfAnotherIsUnreadable` fails without the fix.
