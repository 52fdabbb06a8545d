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
import { findSignal, Request, setResponseUrl, type Response } from '../web/http.js';
import { decodeResponse, encodeRequest } from '../web/messages.js';
import { followRedirects } from '../web/redirects.js';
import { CallSequence } from './call-order.js';
import { DurableObjectId } from './object-id.js';
import { connectSocket } from './object-socket.js';
import { decodeRpcResponse, encodeRpcRequest } from './rpc.js';

export type Invoker = (
  target: ObjectAddress,
  request: BufferedRequest,
) => Promise<BufferedResponse>;

const FIRST_REDIRECT_STATUS = 300;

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

/** Sends the calls of one stub in their order. Each promise costs calls of Node's hooks. */
class Caller {
  readonly #target: ObjectAddress;
  readonly #invoke: Invoker;
  readonly #calls = new CallSequence();
  /** Settles when the last call that has to wait for a body, its own or an earlier one, can leave. */
  #lastWait: Promise<unknown> | undefined;

  constructor(target: ObjectAddress, invoke: Invoker) {
    this.#target = target;
    this.#invoke = invoke;
  }

  async callMember(member: string, parameters: unknown[] | null): Promise<unknown> {
    return decodeRpcResponse(await this.#sendRequest(encodeRpcRequest(member, parameters)));
  }

  async fetch(input: unknown, init?: RequestInit): Promise<Response> {
    const request = new Request(input, init);
    const signal = findSignal(request);
    const first = encodeRequest(request);
    const decoded = this.#decodeResponse(await this.#sendRequest(first, signal), request.method);
    const response = decoded instanceof Promise ? await decoded : decoded;
    if (request.redirect === 'manual' || response.status < FIRST_REDIRECT_STATUS) {
      setResponseUrl(response, request.url, false);
      return response;
    }
    return followRedirects(request.redirect, await first, response, (next) =>
      this.#sendRequest(next, signal).then((answer) => this.#decodeResponse(answer, next.method)),
    );
  }

  #decodeResponse(response: BufferedResponse, method: string): Response | Promise<Response> {
    return decodeResponse(response, method, (state, token) =>
      connectSocket(state, token, (request) => this.#sendRequest(request)),
    );
  }

  #sendRequest(
    request: BufferedRequest | Promise<BufferedRequest>,
    signal?: AbortSignal,
  ): Promise<BufferedResponse> {
    if (!(request instanceof Promise) && this.#lastWait === undefined) {
      return this.#startCall(request, signal);
    }
    const wait = Promise.allSettled([request, this.#lastWait]);
    const settled = (this.#lastWait = wait.then(() => undefined));
    return wait.then(([outcome]) => {
      this.#lastWait = this.#lastWait === settled ? undefined : this.#lastWait;
      if (outcome.status === 'rejected') {
        throw outcome.reason;
      }
      return this.#startCall(outcome.value, signal);
    });
  }

  #startCall(request: BufferedRequest, signal: AbortSignal | undefined): Promise<BufferedResponse> {
    const owner = getCurrentSection()?.gate.owner;
    const sendCall = () => {
      signal?.throwIfAborted();
      const outcome = this.#calls.sendCall(request, (call) => this.#invoke(this.#target, call));
      return signal ? stopWaitingOnAbort(outcome, signal) : outcome;
    };
    const start = owner ? () => owner.waitForOutputGate().then(sendCall) : sendCall;
    const { stream } = request;
    return runGatedIo(stream ? () => endBodyAfter(callAsPromise(start), stream) : start);
  }
}

/** Cancels the rest of a request's body. After a streamed response, the node does that. */
async function endBodyAfter(
  outcome: Promise<BufferedResponse>,
  stream: StreamReference,
): Promise<BufferedResponse> {
  const response = await outcome.catch(() => undefined);
  if (response?.stream === undefined) {
    cancelStream(stream, 'the request has ended before its body was read');
  }
  return outcome;
}

/** Any member other than `id`, `name` and `fetch` is an RPC. */
function createStub(id: DurableObjectId, invoke: Invoker): object {
  const caller = new Caller(DurableObjectId.getAddress(id), invoke);
  const fetch = (input: unknown, init?: RequestInit) => caller.fetch(input, init);
  return new Proxy(
    { id, name: id.name, fetch },
    {
      get(target, member): unknown {
        // A stub must not be mistaken for a promise.
        if (typeof member === 'symbol' || member === 'then' || member in target) {
          return Reflect.get(target, member);
        }
        const readProperty: PromiseLike<unknown>['then'] = (onValue, onError) =>
          caller.callMember(member, null).then(onValue, onError);
        const callMethod = (...parameters: unknown[]) => caller.callMember(member, parameters);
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
