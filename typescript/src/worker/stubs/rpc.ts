/** An RPC is a request whose `url` names a member, and whose body is its arguments, or null to read it. */
import { checkSize, MAX_PAYLOAD_BYTES, MAX_RESPONSE_BYTES } from '../limits.js';
import { DurableObject } from '../modules/cloudflare-workers.js';
import type { BufferedRequest, BufferedResponse } from '../protocol.js';
import { decodeValue, encodeValue } from '../storage/value-codec.js';

type Outcome = { value: unknown } | { error: unknown; properties: object };

/** Handlers that only the runtime calls. */
const RESERVED_NAMES = new Set(
  `alarm connect constructor dup fetch webSocketClose webSocketError webSocketMessage`.split(' '),
);
const DISPOSER = { value: () => undefined, writable: true, configurable: true };

function encodeRpcValue(subject: string, value: unknown, maxBytes: number): Uint8Array {
  const bytes = encodeValue(value, { areInstancesAllowed: false });
  checkSize(subject, bytes, maxBytes);
  return bytes;
}

export function encodeRpcRequest(member: string, parameters: unknown[] | null): BufferedRequest {
  const body = encodeRpcValue('the argument list', parameters, MAX_PAYLOAD_BYTES);
  return { method: 'POST', url: member, headers: [], body, isRpc: true };
}

export function decodeRpcResponse({ body }: BufferedResponse): unknown {
  const outcome = decodeValue(body) as Outcome;
  if ('value' in outcome) {
    // Cloudflare's programs declare a result with `using`, which would release the stubs in it.
    if (typeof outcome.value === 'object' && outcome.value !== null) {
      Object.defineProperty(outcome.value, Symbol.dispose, DISPOSER);
    }
    return outcome.value;
  }
  const { error, properties } = outcome;
  throw error instanceof Error ? Object.assign(error, properties, { remote: true }) : error;
}

/** Only the members of its classes are exposed, and not the fields of `target`. */
function callMember(target: object, member: string, parameters: unknown[] | null): unknown {
  if (!(target instanceof DurableObject)) {
    throw new TypeError('RPC needs a class that extends DurableObject of "cloudflare:workers"');
  }
  const isExposed =
    member in target &&
    !(member in Object.prototype || Object.hasOwn(target, member) || RESERVED_NAMES.has(member));
  const value: unknown = isExposed ? Reflect.get(target, member) : undefined;
  if (!isExposed || (parameters !== null && typeof value !== 'function')) {
    throw new TypeError(`The RPC receiver does not implement the method "${member}".`);
  }
  return parameters === null ? value : Reflect.apply(value as () => unknown, target, parameters);
}

function isEncodable(value: unknown): boolean {
  try {
    encodeValue(value);
    return true;
  } catch {
    return false;
  }
}

/** Omits the parts of `error` that cannot be passed. */
function encodeError(error: unknown): Uint8Array {
  if (!(error instanceof Error)) {
    const cloned = isEncodable(error) ? error : new Error('the method threw an uncloneable value');
    return encodeValue({ error: cloned, properties: {} });
  }
  const entries = Object.entries(error).filter(([, value]) => isEncodable(value));
  // As with a DOMException, or a cause that is a Response.
  const cloned = isEncodable(error) ? error : new Error(error.message);
  const properties = { ...Object.fromEntries(entries), name: error.name };
  return encodeValue({ error: cloned, properties });
}

export async function serveRpc(
  target: object,
  request: BufferedRequest,
  onError: (error: unknown) => void,
): Promise<BufferedResponse> {
  let body: Uint8Array;
  try {
    const value = await callMember(
      target,
      request.url,
      decodeValue(request.body) as unknown[] | null,
    );
    body = encodeRpcValue('the result', { value }, MAX_RESPONSE_BYTES);
  } catch (error) {
    onError(error);
    body = encodeError(error);
  }
  return { status: 200, headers: [], body };
}
