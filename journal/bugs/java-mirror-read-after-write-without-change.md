# `readMirror` hung after the deletion of an absent key

- **Found by** an independent test of the clients, by a model.
- **Symptom.** Two Java clients erased the same shape. The second one's `readMirror(prefix, reply.position())` was still pending after 20 s.
- **Cause.** A write that changes no subscribed key sends no Change, and only a Change or a Synced advanced a mirror.
- **Fix.** A live mirror includes each write that its connection has had confirmed, since a Change precedes its Confirm. That position serves only reads, so it cannot make the mirror skip a Change.
- **Limit.** The position of such a write from another connection or from HTTP still waits for the next Change, as the Javadoc says.
- **Tests.** `ObjectConnectionTest.readsALiveMirrorAtAConfirmedWriteThatChangedNoKey` and `readsNoMirrorThatCatchesUpAtAConfirmedWrite`.
