/** The entry's requests and `waitUntil` promises, which a deploy or a stop of the node waits for. */

/** The first round awaits the requests, and the second what they have passed to `waitUntil`. */
const ROUND_COUNT_UNDER_TRAFFIC = 2;

const pendingWork = new Set<Promise<unknown>>();

/** Returns a promise with the outcome of `work`. */
export function trackEntryWork<Value>(work: Value): Promise<Awaited<Value>> {
  const promise = Promise.resolve(work);
  const untrack = () => pendingWork.delete(promise);
  pendingWork.add(promise);
  promise.then(untrack, untrack);
  return promise;
}

/** @param isFinal whether no further request arrives, so that the work ends altogether */
export async function drainEntryWork(isFinal: boolean): Promise<void> {
  const roundCount = isFinal ? Infinity : ROUND_COUNT_UNDER_TRAFFIC;
  for (let round = 0; round < roundCount && pendingWork.size > 0; round++) {
    await Promise.allSettled(pendingWork);
  }
}
