/** The caller's end of the WebSocket in a stub's response, once the program has accepted it. */
import { AsyncLocalStorage } from 'node:async_hooks';
import { setTimeout } from 'node:timers';
import { SocketTunnel, TOKEN_HEADER, TUNNEL_METHOD } from '../bodies/socket-tunnel.js';
import { waitForStreamEnd } from '../bodies/stream-link.js';
import { getCurrentSection } from '../input-gate.js';
import type { BufferedRequest, BufferedResponse } from '../protocol.js';
import type { SocketState } from '../web/web-socket.js';

/** As long as `waitUntil` lasts on Cloudflare, where the end of a request closes its sockets. */
const ENTRY_GRACE_MILLIS = 30_000;
const GOING_AWAY = 1001;

export interface EntryScope {
  response?: Promise<BufferedResponse>;
}

/** In the entry, the request that has started the running code. */
export const entryScopes = new AsyncLocalStorage<EntryScope>();

async function closeAfterEntryRequest(state: SocketState): Promise<void> {
  const response = await entryScopes.getStore()?.response;
  if (response !== undefined) {
    await (response.stream && waitForStreamEnd(response.stream));
    const close = () => state.webSocket.close(GOING_AWAY, "the entry's request has ended");
    setTimeout(close, ENTRY_GRACE_MILLIS);
  }
}

export function connectSocket(
  state: SocketState,
  token: string,
  sendRequest: (request: BufferedRequest) => Promise<BufferedResponse>,
): void {
  const tunnel = new SocketTunnel();
  state.emit = (output) => tunnel.sendOutput(output);
  const request: BufferedRequest = {
    method: 'POST',
    url: TUNNEL_METHOD,
    headers: [[TOKEN_HEADER, token]],
    body: new Uint8Array(),
    stream: tunnel.reference,
    acceptsStream: true,
    isRpc: true,
  };
  const receiveFrames = (response: BufferedResponse | undefined) =>
    tunnel.receiveFrames(response?.stream, {
      handleMessage: (data) => state.dispatchMessage(data),
      handleClose(frame) {
        state.hasReceivedClose = true;
        state.dispatchClose(frame);
      },
    });
  void sendRequest(request).then(receiveFrames, () => receiveFrames(undefined));
  if (getCurrentSection() === undefined) {
    void closeAfterEntryRequest(state);
  }
}
