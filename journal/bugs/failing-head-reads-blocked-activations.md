# The failing reads of some heads blocked all activations

- **Found by** an independent test on real processes.
- **Symptom.** One sixteenth of the heads answered `SlowDown`. After 200 requests for those objects, whose clients then left, other objects did not open or fail over until the fault ended.
- **Cause.** A head's read kept its slot, and was repeated, without end. The failing reads were then the node's only ones, which counted as an outage, and its paced attempts all went to them.
- **Fix.** A read that has failed, and has lasted 1 s, gives up its slot. It ends once no request has arrived for 10 s, and has background priority after 16 failures. In an outage of reads, a first attempt precedes the repeats.
- **Second fix.** Unreadable histories caused the same false outage, in which 199 of 200 simulated requests were refused for it. While a lookup waits and reads fail, its shard reads `cluster.json` every 300 ms.
- **Wrong guess.** Freeing the slots was enough for requests, but not for idle sockets: the repeats of 200 reads kept their class of the limiter full.
- **Cost.** After a long fault of its keys, an object's first read has background priority.
- **Test.** `LookupCostTest.opensObjectsBesideManyWhoseHeadsFail` and `takesUnreadableHistoriesForNoOutage`.
