// Cloudflare has these, and Node.js 20 does not.
import 'core-js/es/async-disposable-stack/index.js';
import 'core-js/es/disposable-stack/index.js';
import 'core-js/es/iterator/index.js';
import 'core-js/modules/es.array.from-async.js';
import 'core-js/modules/es.map.group-by.js';
import 'core-js/modules/es.object.group-by.js';
import 'core-js/modules/es.promise.try.js';
import 'core-js/modules/es.promise.with-resolvers.js';
import 'core-js/es/set/index.js';
import { runComputation } from '../input-gate.js';
import { installExtensions } from './extensions.js';
import { DurableObjectId } from '../stubs/object-id.js';
import { fetch } from './fetch.js';
import { installHeaders } from './headers.js';
import { Request, Response } from './http.js';
import { gatePromises } from './promise.js';
import { streamClasses } from './streams.js';
import {
  clearImmediate,
  clearTimer,
  createTimeoutSignal,
  scheduler,
  setImmediate,
  setInterval,
  setTimeout,
} from './timers.js';
import {
  CloseEvent,
  WebSocket,
  WebSocketPair,
  WebSocketRequestResponsePair,
} from './web-socket.js';

/** Cloudflare computes these synchronously, so no other event runs while an object awaits one. */
function gateComputations(owner: object, names = Object.keys(owner)): void {
  for (const name of names) {
    const method: unknown = Reflect.get(owner, name);
    if (typeof method === 'function') {
      Reflect.set(owner, name, function (this: unknown, ...parameters: unknown[]) {
        return runComputation(() => Reflect.apply(method, this, parameters) as Promise<unknown>);
      });
    }
  }
}

export function installGlobals(): void {
  // As on Cloudflare, `Buffer.from(text).buffer` then has no data of other objects.
  Buffer.poolSize = 0;
  gatePromises();
  gateComputations(Object.getPrototypeOf(crypto.subtle) as object);
  gateComputations(WebAssembly, ['compile', 'instantiate']);
  installHeaders();
  installExtensions();
  AbortSignal.timeout = createTimeoutSignal;
  // The bundler renames these. Its `keepNames` would instead define a name on every closure.
  for (const [name, value] of Object.entries({ Request, Response, WebSocket, DurableObjectId })) {
    Object.defineProperty(value, 'name', { value: name });
  }
  const globals = {
    self: globalThis,
    fetch,
    Request,
    Response,
    WebSocket,
    WebSocketPair,
    WebSocketRequestResponsePair,
    CloseEvent,
    setTimeout,
    setInterval,
    clearTimeout: clearTimer,
    clearInterval: clearTimer,
    setImmediate,
    clearImmediate,
    scheduler,
    ...streamClasses,
  };
  for (const [name, value] of Object.entries(globals)) {
    Object.defineProperty(globalThis, name, { value, writable: true, configurable: true });
  }
}
