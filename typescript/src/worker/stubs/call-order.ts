/**
 * Starts the calls of one stub in their order. The node routes each call on its own, so in a change
 * of owner a call can overtake one that is being retried.
 *
 * Each call therefore names the latest earlier one that has no outcome yet. An instance that has
 * not started that one refuses the call without running it, and the stub sends it again.
 */
import { randomUUID } from 'node:crypto';
import { clearTimeout, setTimeout } from 'node:timers';
import type { BufferedRequest, BufferedResponse } from '../protocol.js';

/** The stub's id, the call's number, and the number of its predecessor or 0. */
const ORDER_HEADER = 'tenure-call-order';
const TOO_EARLY = 425;
const [MIN_RETRY_MILLIS, MAX_RETRY_MILLIS] = [10, 1000];

interface PendingCall {
  readonly number: number;
  previous: PendingCall | undefined;
  next: PendingCall | undefined;
  /** Ends the wait after a refusal. */
  wakeUp?: () => void;
}

/** The sending side, of which each stub has one. */
export class CallSequence {
  #id: string | undefined;
  #callCount = 0;
  /** The end of the list of calls that have no outcome. */
  #lastCall: PendingCall | undefined;

  async sendCall(
    request: BufferedRequest,
    invoke: (request: BufferedRequest) => Promise<BufferedResponse>,
  ): Promise<BufferedResponse> {
    const id = (this.#id ??= randomUUID());
    const call: PendingCall = {
      number: ++this.#callCount,
      previous: this.#lastCall,
      next: undefined,
    };
    if (call.previous !== undefined) {
      call.previous.next = call;
    }
    this.#lastCall = call;
    const headers = request.headers.filter(([name]) => name !== ORDER_HEADER);
    try {
      for (
        let delayMillis = MIN_RETRY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_RETRY_MILLIS)
      ) {
        const order = `${id} ${call.number} ${call.previous?.number ?? 0}`;
        const response = await invoke({ ...request, headers: [...headers, [ORDER_HEADER, order]] });
        if (response.status !== TOO_EARLY || response.headers[0]?.[1] !== order) {
          return response;
        }
        await waitForPredecessor(call, delayMillis);
      }
    } finally {
      this.#removeCall(call);
    }
  }

  #removeCall({ previous, next }: PendingCall): void {
    if (previous !== undefined) {
      previous.next = next;
    }
    if (next === undefined) {
      this.#lastCall = previous;
    } else {
      next.previous = previous;
      next.wakeUp?.();
    }
  }
}

/** The wait has a timeout, because the predecessor may have started, and wait for `call`. */
async function waitForPredecessor(call: PendingCall, timeoutMillis: number): Promise<void> {
  if (call.previous !== undefined) {
    await new Promise<void>((resolve) => {
      const timer = setTimeout(resolve, timeoutMillis);
      call.wakeUp = () => {
        clearTimeout(timer);
        resolve();
      };
    });
  }
}

/** A stub whose calls have all ended is forgotten after this many others. That only costs a retry. */
const MAX_IDLE_STUB_COUNT = 16;

/** The receiving side, of which each instance has one. */
export class CallAdmission {
  readonly #stubs = new Map<string, { lastNumber: number; runningCount: number }>();
  /** Oldest first. */
  readonly #idleStubIds = new Set<string>();

  /** Calls `serve` at once, unless the request has overtaken an earlier one. */
  async serveInOrder(
    request: BufferedRequest,
    serve: (request: BufferedRequest) => Promise<BufferedResponse>,
  ): Promise<BufferedResponse> {
    const order = request.headers.find(([name]) => name === ORDER_HEADER)?.[1];
    if (order === undefined) {
      return serve(request);
    }
    const [id = '', number, previousNumber] = order.split(' ');
    const stub = this.#stubs.get(id) ?? { lastNumber: 0, runningCount: 0 };
    if (Number(previousNumber) > stub.lastNumber) {
      return { status: TOO_EARLY, headers: [[ORDER_HEADER, order]], body: new Uint8Array() };
    }
    stub.lastNumber = Math.max(stub.lastNumber, Number(number));
    stub.runningCount++;
    this.#stubs.set(id, stub);
    this.#idleStubIds.delete(id);
    try {
      return await serve({
        ...request,
        headers: request.headers.filter(([name]) => name !== ORDER_HEADER),
      });
    } finally {
      if (--stub.runningCount === 0) {
        this.#markIdle(id);
      }
    }
  }

  #markIdle(id: string): void {
    this.#idleStubIds.add(id);
    const [oldestId = id] = this.#idleStubIds;
    if (this.#idleStubIds.size > MAX_IDLE_STUB_COUNT) {
      this.#idleStubIds.delete(oldestId);
      this.#stubs.delete(oldestId);
    }
  }
}
