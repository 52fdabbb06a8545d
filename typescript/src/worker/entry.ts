/** The application's code that runs outside any object, on the node that accepted the client. */
import { describeError } from './conversions.js';
import { trackEntryWork } from './entry-work.js';
import { logError } from './error-log.js';
import { findRetryAfterSeconds } from './invocation-error.js';
import { checkSize, MAX_CLAIM_NAME_BYTES } from './limits.js';
import { env, exports, waitUntil } from './modules/cloudflare-workers.js';
import { RefusedError } from './modules/tenure-objects.js';
import type {
  AuthorizeMessage,
  BufferedRequest,
  BufferedResponse,
  ClosedUpgrade,
  Failure,
  Principal,
} from './protocol.js';
import { DurableObjectId } from './stubs/object-id.js';
import { entryScopes, type EntryScope } from './stubs/object-socket.js';
import { reportUncaught } from './uncaught.js';
import { Response, type Request } from './web/http.js';
import { decodeRequest, encodeResponse, findRequestProblem } from './web/messages.js';
import type { SocketState } from './web/web-socket.js';

export interface EntryHandler {
  fetch?(request: Request, env: unknown, context: unknown): unknown;
}

interface AccessRule {
  authorize(request: object, env: unknown): Promise<Partial<Principal> | null | undefined>;
}

const INTERNAL_ERROR_CLOSURE = 1011;
const context = { exports, waitUntil, passThroughOnException: () => undefined, props: {} };

/** The entry holds no sockets. It can only explain a refusal, as browsers cannot read a status. */
function describeClosedUpgrade({ queue }: SocketState): ClosedUpgrade {
  const messages = queue.flatMap(([name, data]) => (name === 'send' ? [data] : []));
  const close = queue.find((output) => output[0] === 'close');
  if (close === undefined || !messages.every((message) => typeof message === 'string')) {
    const reason = 'only an object can keep a WebSocket open or send binary messages';
    return { messages: [], code: INTERNAL_ERROR_CLOSURE, reason };
  }
  return {
    messages: messages.map((text) => text.toWellFormed()),
    code: close[1],
    reason: close[2],
  };
}

/** `defaultExport` is an object with `fetch`, or a subclass of `WorkerEntrypoint`. */
export function createEntryHandler(defaultExport: unknown): EntryHandler | undefined {
  const isClass = typeof defaultExport === 'function' && !('fetch' in defaultExport);
  return (isClass ? Reflect.construct(defaultExport, [context, env]) : defaultExport) as
    EntryHandler | undefined;
}

export function serveEntry(
  defaultExport: unknown,
  request: BufferedRequest,
): Promise<BufferedResponse> {
  const scope: EntryScope = {};
  return (scope.response = entryScopes.run(scope, runEntry, defaultExport, request));
}

async function runEntry(
  defaultExport: unknown,
  request: BufferedRequest,
): Promise<BufferedResponse> {
  const encode = (response: unknown) => encodeResponse(response, request, describeClosedUpgrade);
  const problem = findRequestProblem(request);
  if (problem !== undefined) {
    return encode(new Response(problem, { status: 400 }));
  }
  try {
    const handler = createEntryHandler(defaultExport);
    const response = handler?.fetch
      ? await trackEntryWork(handler.fetch(decodeRequest(request), env, context))
      : new Response('Not found', { status: 404 });
    return await encode(response);
  } catch (error) {
    return encode(handleEntryError(error));
  }
}

function handleEntryError(error: unknown): Response {
  // These come from a body that the entry, or its object, could not read whole.
  const { code } = Object(error) as { code?: unknown };
  if (code === 'too_large' && (error instanceof RefusedError || 'remote' in (error as object))) {
    return new Response(describeError(error), { status: 413 });
  }
  const isOverloaded = error instanceof RefusedError && code === 'overloaded';
  const retryAfterSeconds = isOverloaded ? 1 : findRetryAfterSeconds(error);
  if (retryAfterSeconds === undefined) {
    reportUncaught('Uncaught in fetch():', error, undefined);
    return new Response('Internal Server Error', { status: 500 });
  }
  logError('Answering 503, because of a retryable error:', describeError(error));
  const headers = { 'retry-after': String(retryAfterSeconds) };
  return new Response('Service Unavailable', { status: 503, headers });
}

/** Asks the static `authorize` method of `objectClass`. Anything but a principal refuses. */
export async function authorizeClient(
  objectClass: unknown,
  { type, name, token, isWebSocket }: AuthorizeMessage,
  request: BufferedRequest,
): Promise<{ principal: Principal } | { failure: Failure }> {
  try {
    const id = new DurableObjectId(type, name);
    const accessRequest = { id, request: decodeRequest(request), token, isWebSocket };
    const principal = await (objectClass as AccessRule).authorize(accessRequest, env);
    if (!principal) {
      return {
        failure: { code: 'unauthorized', message: 'the credentials are missing or invalid' },
      };
    }
    const { claims = {}, expiresAt } = principal;
    const hasValidExpiry = expiresAt === undefined || Number.isSafeInteger(expiresAt);
    const hasValidClaims = Object.values<unknown>(claims).every(
      (claim) => typeof claim === 'string',
    );
    if (
      typeof principal.name !== 'string' ||
      !principal.name ||
      !hasValidClaims ||
      !hasValidExpiry
    ) {
      throw new TypeError(
        'a principal needs a name, claims that are strings, and an integer expiresAt',
      );
    }
    // The node replaces a worker whose message it cannot parse.
    for (const claimName of Object.keys(claims)) {
      checkSize('the name of a claim', claimName, MAX_CLAIM_NAME_BYTES);
      if (!claimName.isWellFormed()) {
        throw new TypeError('the name of a claim has an unpaired surrogate');
      }
    }
    return { principal: { name: principal.name, claims, expiresAt } };
  } catch (error) {
    if (error instanceof RefusedError) {
      const code = error.code === 'unauthorized' ? error.code : 'forbidden';
      return { failure: { code, message: describeError(error) } };
    }
    logError('Uncaught in authorize():', error);
    return { failure: { code: 'internal_error', message: 'the access rule failed' } };
  }
}
