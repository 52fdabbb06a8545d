import { decodeText, TenureClient } from '@tenure/client';
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { request, type IncomingMessage } from 'node:http';
import { setImmediate as waitForImmediate } from 'node:timers/promises';
import {
  afterAll,
  assert,
  beforeAll,
  describe,
  expect,
  onTestFinished,
  test,
  vi,
  type TestContext,
} from 'vitest';
import WebSocket from 'ws';
import { SilenceDetector } from '../../../../../clients/typescript/src/silence-detector.js';
import { encodeCommand } from '../../../../../examples/whiteboard/src/main/page/commands.js';
import { expectFailure } from '../../../../testing/src/main/typescript/expect-failure.js';
import { DevCluster } from './dev-cluster.js';
import { BALANCERS, startBalancer } from './load-balancer.js';
import { StubNode } from './stub-node.js';
import { ThrottlingProxy } from './throttling-proxy.js';

const BOARD_COUNT = 40;
/** Even a fifth of it exceeds the test's timeout, so only a prompt hedge leaves a stalled node. */
const LIVENESS_MILLIS = 3_600_000;
/** On a loaded machine, a new node can fail the usual check, and the balancer then picks another. */
const CHECK_TIMEOUT_SECONDS = 600;
const INCREMENT = encodeCommand('incrementCounter', 'v');

const cluster = new DevCluster();
beforeAll(() => cluster.start());
afterAll(() => cluster.stop());

/**
 * Stalls `proxy` unless a client is in a transfer or on an overloaded node, as on a loaded machine.
 * Such a client delays its hedge by design. Returns whether the proxy is stalled.
 */
async function tryStallProxy(proxy: ThrottlingProxy, clients: TenureClient[]): Promise<boolean> {
  const recordInput = vi.spyOn(SilenceDetector.prototype, 'recordInput');
  try {
    await Promise.all(clients.map((client) => client.query(encodeCommand('getCounter', 'v'))));
    proxy.isStalled = true;
    // Between the two, the event loop reads what the kernel has buffered for the clients.
    await waitForImmediate();
    await waitForImmediate();
    const detectors = recordInput.mock.contexts as SilenceDetector[];
    expect(detectors.length).toBeGreaterThanOrEqual(clients.length);
    proxy.isStalled = !detectors.some((each) => each.isTransferring || each.isNodeOverloaded);
    return proxy.isStalled;
  } finally {
    recordInput.mockRestore();
  }
}

test.for(BALANCERS)('$program keeps the sockets of a board together', async (balancer, context) => {
  const proxies = await Promise.all(cluster.urls.map((url) => ThrottlingProxy.start(url, 1e9)));
  const { url } = await startBalancer(
    context,
    balancer,
    cluster.directory,
    proxies.map((proxy) => proxy.url),
    CHECK_TIMEOUT_SECONDS,
  );
  const boards = Array.from({ length: BOARD_COUNT }, (_, index) => {
    const name = `${balancer.program}/é ${index}`;
    const options = { urls: [url], type: 'board', name, livenessTimeoutMillis: LIVENESS_MILLIS };
    const clients = [new TenureClient(options), new TenureClient(options)];
    onTestFinished(() => clients.forEach((client) => client.close()));
    return { clients, path: `/objects/board/${encodeURIComponent(name)}` };
  });
  const incrementBoards = async (expectedValues: string[]) => {
    const answers = boards.map(({ clients }) =>
      Promise.all(clients.map((client) => client.send(INCREMENT))),
    );
    for (const results of await Promise.all(answers)) {
      expect(results.map(({ reply }) => decodeText(reply)).sort()).toEqual(expectedValues);
    }
  };
  // Bare sockets, because a library client may leave a node that a loaded machine makes slow.
  const findSharedNodeIndex = async (path: string) => {
    const targets = [0, 1].map(() => `${path}?socket=${randomUUID()}`);
    for (const target of targets) {
      const socket = new WebSocket(url + target, 'tenure.v1').on('error', () => undefined);
      onTestFinished(() => socket.terminate());
      await once(socket, 'open');
    }
    return proxies.findIndex((proxy) => targets.every((target) => proxy.hasSeenRequest(target)));
  };
  const expectSocketsTogether = async (expectedNodeIndexes: number[]) => {
    const indexes = await Promise.all(boards.map(({ path }) => findSharedNodeIndex(path)));
    expect(new Set(indexes)).toEqual(new Set(expectedNodeIndexes));
  };

  await incrementBoards(['1', '2']);
  await expectSocketsTogether([0, 1, 2]);

  proxies[0]?.stop();
  await incrementBoards(['3', '4']);
  await expectSocketsTogether([1, 2]);

  const stalledProxy = proxies[1];
  assert(stalledProxy);
  const allClients = boards.flatMap(({ clients }) => clients);
  await expect.poll(() => tryStallProxy(stalledProxy, allClients), { interval: 250 }).toBe(true);
  await incrementBoards(['5', '6']);
});

describe.for(BALANCERS)('$program', (balancer) => {
  async function startWithStubs(context: TestContext) {
    const nodes = await Promise.all([0, 1, 2].map(() => StubNode.start()));
    const urls = nodes.map((node) => node.url);
    const running = await startBalancer(context, balancer, cluster.directory, urls);
    const objectUrl = `${running.url}/objects/board/b/shapes/s`;
    await fetch(objectUrl);
    const firstNode = nodes.find((node) => node.requests.splice(0).length > 0);
    assert(firstNode);
    const listRequests = () => nodes.flatMap((node) => node.requests);
    return { ...running, nodes, firstNode, objectUrl, listRequests };
  }

  test('repeats no request after a node fails, and logs no token', async (context) => {
    const { firstNode, objectUrl, listRequests, readLogs } = await startWithStubs(context);
    const url = `${objectUrl}?token=secret-token`;

    for (const method of ['PUT', 'DELETE', 'POST', 'PATCH', 'GET']) {
      firstNode.dropsNextRequest = true;
      const status = await fetch(url, { method }).then(
        (response) => response.status,
        () => 502,
      );
      expect(status).toBeGreaterThanOrEqual(502);
    }

    expect(listRequests().sort()).toEqual(['DELETE', 'GET', 'PATCH', 'POST', 'PUT']);
    expect(readLogs()).not.toContain('secret-token');
  });

  test.for([1, 200])('passes 32 kB in %i headers both ways', async (headerCount, context) => {
    const { nodes, objectUrl } = await startWithStubs(context);
    const value = 'x'.repeat(32_000 / headerCount - 10);
    const headers = Object.fromEntries(
      Array.from({ length: headerCount }, (_, index) => [`x-${index}`, value]),
    );
    nodes.forEach((node) => (node.objectHeaders = headers));

    const options = { method: 'POST', headers, maxHeaderSize: 65_536, agent: false };
    const outgoing = request(`${objectUrl}?${'q'.repeat(16_000)}`, options).end();
    const [response] = (await once(outgoing, 'response')) as [IncomingMessage];

    expect(response.resume().statusCode).toBe(200);
    expect(response.headers).toMatchObject(headers);
  });

  test('sends a request to the node that it names', async (context) => {
    const { nodes, firstNode, objectUrl } = await startWithStubs(context);
    const findNodeIndex = async (offers: string) => {
      const headers = { 'sec-websocket-protocol': `tenure.v1, ${offers}` };
      const outgoing = request(objectUrl, { headers, agent: false }).end();
      ((await once(outgoing, 'response')) as [IncomingMessage])[0].resume();
      return nodes.findIndex((node) => node.requests.splice(0).length > 0);
    };

    for (const index of nodes.keys()) {
      const offers = `tenure.attempt-1, tenure.node-node-${index + 1}, tenure.next-node-2`;
      expect(await findNodeIndex(offers)).toBe(index);
    }
    expect(await findNodeIndex('tenure.node-node-10')).toBe(nodes.indexOf(firstNode));

    if (balancer.program === 'haproxy') {
      firstNode.health = 'unready';
      await balancer.waitForCheck(firstNode);
      const downIndex = nodes.indexOf(firstNode);
      for (const index of [...nodes.keys()].filter((each) => each !== downIndex)) {
        const offers = `tenure.node-node-${downIndex + 1}, tenure.next-node-${index + 1}`;
        expect(await findNodeIndex(offers)).toBe(index);
      }
    }
  });

  test('passes the pieces of a body as they arrive, at any size', async (context) => {
    const { objectUrl } = await startWithStubs(context);
    const laterBytes = 8 << 20;
    const headers = { 'content-length': 1 + laterBytes };
    const outgoing = request(objectUrl, { method: 'PUT', headers, agent: false });
    onTestFinished(() => void outgoing.destroy());

    outgoing.write('a');
    const [response] = (await once(outgoing, 'response')) as [IncomingMessage];

    expect(response.statusCode).toBe(200);
    expect(String(await once(response, 'data'))).toBe('a');
  });

  test('passes a header whose name has an underscore or a dot', async (context) => {
    const { firstNode, objectUrl } = await startWithStubs(context);
    const headers = { x_tenant: 'a', 'x.tenant': 'b' };

    await fetch(objectUrl, { headers });

    expect(firstNode.lastHeaders).toMatchObject(headers);
  });

  test.for(['a%00b', '..%2F..%2F..%2Fb'])('passes the object name %s', async (name, context) => {
    const { url } = await startWithStubs(context);

    const { status } = await fetch(`${url}/objects/board/${name}`);

    const checkStatus = () => expect(status, 'the status for that name').toBe(200);
    if (balancer.program === 'nginx') {
      await expectFailure('the status for that name', checkStatus);
    } else {
      checkStatus();
    }
  });

  test("passes on an object's 503 without a retry", async (context) => {
    const { firstNode, objectUrl, listRequests } = await startWithStubs(context);
    firstNode.objectStatus = 503;

    const response = await fetch(objectUrl, { method: 'PUT', body: 'body' });

    expect([response.status, await response.text()]).toEqual([503, 'body']);
    expect(listRequests()).toEqual(['PUT']);
  });

  test.for(['unready', 'silent'] as const)('avoids a node that is %s', async (health, context) => {
    const { firstNode, objectUrl } = await startWithStubs(context);
    firstNode.health = health;
    await balancer.waitForCheck(firstNode);

    const response = await fetch(objectUrl, { method: 'PUT', body: 'body' });

    expect([response.status, await response.text()]).toEqual([200, 'body']);
    expect(firstNode.requests).toEqual([]);
  });

  test('ends a pending request once its node fails the check', async (context) => {
    const { firstNode, objectUrl } = await startWithStubs(context);
    firstNode.ignoresRequests = true;
    let hasEnded = false;
    void Promise.allSettled([fetch(objectUrl)]).then(() => (hasEnded = true));
    await expect.poll(() => firstNode.requests).toEqual(['GET']);

    firstNode.health = 'silent';
    await balancer.waitForCheck(firstNode);
    expect((await fetch(objectUrl, { method: 'PUT' })).status).toBe(200);

    await expectFailure('the request to the paused node', () =>
      expect(hasEnded, 'the request to the paused node has ended').toBe(true),
    );
  });

  test('sends requests when every node fails its check', async (context) => {
    const { nodes, objectUrl, listRequests } = await startWithStubs(context);
    nodes.forEach((node) => (node.health = 'unready'));
    await Promise.all(nodes.map(balancer.waitForCheck));

    expect((await fetch(objectUrl, { method: 'PUT' })).status).toBe(200);
    expect(listRequests()).toEqual(['PUT']);
  });
});
