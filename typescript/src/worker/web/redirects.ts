/** The redirects of `fetch` and of a stub's `fetch`, by the rules of the Fetch standard. */
import { setResponseUrl, type Response } from './http.js';

const MAX_REDIRECT_COUNT = 20;
const REDIRECT_STATUSES = new Set([301, 302, 303, 307, 308]);
const BODY_HEADER = /^content-(encoding|language|length|location|type)$/;
const CREDENTIAL_HEADER = /^(authorization|cookie|proxy-authorization)$/;

/** `headers` have lower-case names. */
interface OutboundRequest {
  method: string;
  url: string;
  headers: [string, string][];
  body: unknown;
  /** Takes the place of `body`. */
  stream?: unknown;
}

function createNextRequest<Outbound extends OutboundRequest>(
  request: Outbound,
  status: number,
  location: string,
): Outbound {
  const url = URL.canParse(location, request.url) ? new URL(location, request.url) : undefined;
  if (url?.protocol !== 'http:' && url?.protocol !== 'https:') {
    throw new TypeError('Invalid Location header; unable to follow redirect.');
  }
  const { method } = request;
  const becomesGet =
    status === 303 ? method !== 'GET' && method !== 'HEAD' : status < 303 && method === 'POST';
  if (!becomesGet && request.stream !== undefined) {
    throw new TypeError(`A redirect with status ${status} cannot resend a body that is a stream.`);
  }
  const isCrossOrigin = url.origin !== new URL(request.url).origin;
  const headers = request.headers.filter(
    ([name]) =>
      !(becomesGet && BODY_HEADER.test(name)) && !(isCrossOrigin && CREDENTIAL_HEADER.test(name)),
  );
  const next = { ...request, url: url.href, headers };
  return becomesGet ? { ...next, method: 'GET', body: new Uint8Array(), stream: undefined } : next;
}

/** Returns the last response, with `url` and `redirected`. `response` answers `request`. */
export async function followRedirects<Outbound extends OutboundRequest>(
  mode: RequestRedirect,
  request: Outbound,
  response: Response,
  sendRequest: (request: Outbound) => Promise<Response>,
): Promise<Response> {
  for (let redirectCount = 0; ; redirectCount++) {
    const isRedirect = mode !== 'manual' && REDIRECT_STATUSES.has(response.status);
    const location = isRedirect ? response.headers.get('location') : null;
    if (location === null) {
      setResponseUrl(response, request.url, redirectCount > 0);
      return response;
    }
    await response.body?.cancel();
    if (mode === 'error' || redirectCount === MAX_REDIRECT_COUNT) {
      throw new TypeError(mode === 'error' ? 'The response is a redirect.' : 'Too many redirects.');
    }
    request = createNextRequest(request, response.status, location);
    response = await sendRequest(request);
  }
}
