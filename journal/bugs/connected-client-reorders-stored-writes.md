# A connected client adopts a closed client's writes, which then pass the next client's

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A page had a connected client with a stalled socket, and replaced a second client of the same object, which had a pending write.
  The connected client adopted that write and sent it after a confirmed write of the next client, which it replaced.
- **Cause.** A closed client's lock is free until the next `open` takes it, and the next client does not wait for writes that another has adopted.
- **Tried and undone.** For [another bug](unused-store-wins-lock-race.md), each periodic adoption also took the records of the page's unused stores.
  That extended the race until the next client was created: 6 of 6 runs with a gap of 1.2 s, against 1 of 18 before. Only a client's first adoption takes them now.
- **Shared cause.** As in the other reorderings, a client took "I could not lock it" for "its author is running".
- **Fix.** One rule, in `ended-queues.ts`. A stored queue belongs to the holder of its lock. A client's predecessors are the queues that its page knew to be ended
  when it was created, and its own queue is neither sent nor adopted while one of them is pending in another client. The header records them, so the order survives the tab.
  A marker lock shows other pages the queues that an unused store or a connected client has taken. Adopted queues never wait, which excludes a deadlock.
- **Not chosen.** Waiting also for the writes that another tab has resumed. A tab that is opened offline and then frozen would block all later tabs.
- **Cost.** A client's writes wait, without a timeout, while the holder of a predecessor is offline or frozen, or cannot save after its close.
  A tab with an earlier library ignores the order.
- **Tests.** `store-order.test.ts` opens, connects, closes and ends clients at random. `offline-store.test.ts`: "sends a closed client's writes first although a connected
  client has adopted them", "does not wait for the writes that a frozen tab has resumed", and for the undone change "a connected client leaves the writes that the next store of its page has loaded".
