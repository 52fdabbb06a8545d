import { once } from 'node:events';
import { createServer, type IncomingMessage, type ServerResponse } from 'node:http';
import type { AddressInfo } from 'node:net';
import { onTestFinished } from 'vitest';

/** Replaces a node behind a load balancer, so that a test decides exactly when it fails. */
export class StubNode {
  url = '';
  health: 'ready' | 'unready' | 'silent' = 'ready';
  checkCount = 0;
  /** The status of the answers to objects' requests, which echo the body. */
  objectStatus = 200;
  objectHeaders: Record<string, string> = {};
  /** Closes the connection after the next request, as a node does that dies after applying it. */
  dropsNextRequest = false;
  /** Leaves objects' requests unanswered, as a node does that is paused after reading them. */
  ignoresRequests = false;
  /** The method of each request to an object. */
  readonly requests: (string | undefined)[] = [];
  lastHeaders: IncomingMessage['headers'] = {};

  /** Starts a server that runs until the test ends. */
  static async start(): Promise<StubNode> {
    const node = new StubNode();
    // Closing an idle connection could drop a request that the balancer has just sent on it.
    const server = createServer(
      { maxHeaderSize: 65_536, keepAliveTimeout: 0 },
      (request, response) => node.#handleRequest(request, response),
    );
    onTestFinished(() => server.close().closeAllConnections());
    await once(server.listen(0, '127.0.0.1'), 'listening');
    node.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    return node;
  }

  #handleRequest(request: IncomingMessage, response: ServerResponse): void {
    if (request.url === '/ready') {
      this.checkCount++;
      if (this.health !== 'silent') {
        response.writeHead(this.health === 'ready' ? 200 : 503, { 'Content-Length': 0 }).end();
      }
      return;
    }
    this.requests.push(request.method);
    this.lastHeaders = request.headers;
    if (this.dropsNextRequest) {
      this.dropsNextRequest = false;
      request.socket.end();
    } else if (!this.ignoresRequests) {
      request.pipe(response.writeHead(this.objectStatus, this.objectHeaders));
    }
  }
}
