import { cancelStream } from '../bodies/stream-link.js';
import { callAsPromise, convertToString } from '../conversions.js';
import { getCurrentSection, runGatedIo } from '../input-gate.js';
import type {
  BufferedRequest,
  BufferedResponse,
  ObjectAddress,
  StreamReference,
} from '../protocol.js';
import { registerHostClass } from '../storage/cloneable.js';
import { findSignal, Request } from '../web/http.js';
import { decodeResponse, encodeRequest } from '../web/messages.js';
import { followRedirects } from '../web/redirects.js';
import { CallSequence } from './call-order.js';
import { DurableObjectId } from './object-id.js';
import { decodeRpcResponse, encodeRpcRequest } from './rpc.js';

export type Invoker = (
  target: ObjectAddress,
  request: BufferedRequest,
) => Promise<BufferedResponse>;

/** The call itself goes on, but the stream of its response is cancelled. */
function stopWaitingOnAbort(
  outcome: Promise<BufferedResponse>,
  signal: AbortSignal,
): Promise<BufferedResponse> {
  return new Promise((resolve, reject) => {
    const rejectWithReason = () => reject(signal.reason as Error);
    signal.addEventListener('abort', rejectWithReason);
    const handleResponse = (response: BufferedResponse) => {
      if (response.stream) {
        cancelOnAbort(response.stream, signal);
      }
      resolve(response);
    };
    void outcome
      .then(handleResponse, reject)
      .then(() => signal.removeEventListener('abort', rejectWithReason));
  });
}

function cancelOnAbort(stream: StreamReference, signal: AbortSignal): void {
  const cancel = () => cancelStream(stream, 'its request was aborted');
  if (signal.aborted) {
    cancel();
  } else {
    signal.addEventListener('abort', cancel, { once: true });
  }
}

/** Any member other than `id`, `name` and `fetch` is an RPC. Requests leave in the order of the calls. */
function createStub(id: DurableObjectId, invoke: Invoker): object {
  const calls = new CallSequence();
  let lastRequest: Promise<unknown> = Promise.resolve();
  const sendRequest = async (
    buildRequest: () => BufferedRequest | Promise<BufferedRequest>,
    signal?: AbortSignal | null,
  ) => {
    const buffering = Promise.allSettled([callAsPromise(buildRequest), lastRequest]);
    lastRequest = buffering.then(() => undefined);
    const [request] = await buffering;
    if (request.status === 'rejected') {
      throw request.reason;
    }
    const owner = getCurrentSection()?.gate.owner;
    const { stream } = request.value;
    const sendCall = async () => {
      let response: BufferedResponse | undefined;
      try {
        await owner?.waitForOutputGate();
        const target = DurableObjectId.getAddress(id);
        signal?.throwIfAborted();
        const outcome = calls.sendCall(request.value, (ordered) => invoke(target, ordered));
        return (response = await (signal ? stopWaitingOnAbort(outcome, signal) : outcome));
      } finally {
        // The node does this after a streamed response.
        if (stream && !response?.stream) {
          cancelStream(stream, 'the request has ended before its body was read');
        }
      }
    };
    return runGatedIo(sendCall);
  };
  const callMember = (member: string, parameters: unknown[] | null) =>
    sendRequest(() => encodeRpcRequest(member, parameters)).then(decodeRpcResponse);
  const fetch = async (input: RequestInfo | URL, init?: RequestInit) => {
    const request = new Request(input, init);
    const sendFetch = (outbound: BufferedRequest | Promise<BufferedRequest>) =>
      sendRequest(() => outbound, findSignal(request)).then(decodeResponse);
    const first = encodeRequest(request);
    const response = await sendFetch(first);
    return followRedirects(request.redirect, await first, response, sendFetch);
  };

  return new Proxy(
    { id, name: id.name, fetch },
    {
      get(target, member): unknown {
        // A stub must not be mistaken for a promise.
        if (typeof member === 'symbol' || member === 'then' || member in target) {
          return Reflect.get(target, member);
        }
        const readProperty: PromiseLike<unknown>['then'] = (onValue, onError) =>
          callMember(member, null).then(onValue, onError);
        const callMethod = (...parameters: unknown[]) => callMember(member, parameters);
        return Object.assign(callMethod, { then: readProperty });
      },
    },
  );
}

/** Cloudflare's `DurableObjectNamespace`. Location hints have no effect. */
export class DurableObjectNamespace {
  readonly #type: string;
  readonly #invoke: Invoker;

  constructor(type: string, invoke: Invoker) {
    this.#type = type;
    this.#invoke = invoke;
  }

  newUniqueId(options?: { jurisdiction?: string }): DurableObjectId {
    return options?.jurisdiction ? this.jurisdiction() : DurableObjectId.createUnique(this.#type);
  }

  idFromName(name: unknown): DurableObjectId {
    return DurableObjectId.fromName(this.#type, convertToString(name).toWellFormed());
  }

  idFromString(text: unknown): DurableObjectId {
    return DurableObjectId.parse(this.#type, convertToString(text));
  }

  get(id: unknown): object {
    if (!(id instanceof DurableObjectId) || DurableObjectId.getAddress(id).type !== this.#type) {
      throw new TypeError(`get() needs an id from the namespace of the type ${this.#type}`);
    }
    return createStub(id, this.#invoke);
  }

  getByName(name: unknown): object {
    return this.get(this.idFromName(name));
  }

  jurisdiction(): never {
    throw new Error('Tenure does not support jurisdictions: objects live where the nodes do');
  }
}

registerHostClass(DurableObjectNamespace);
