/** An object with long handlers, on a node with two main workers. */
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { PlainClient } from './plain-client.js';

const SOURCE = `export class Counter {
    constructor(ctx) {
      this.ctx = ctx;
    }

    fetch(request) {
      if (request.headers.has('upgrade')) {
        const [client, server] = Object.values(new WebSocketPair());
        request.url.endsWith('listener') ? this.listen(server) : this.ctx.acceptWebSocket(server);
        return new Response(null, { status: 101, webSocket: client });
      }
      return new Response(this.increment(0));
    }

    listen(socket) {
      socket.accept();
      socket.onmessage = ({ data }) => this.webSocketMessage(socket, data);
    }

    webSocketMessage(socket, cpuMillis) {
      socket.send(this.increment(Number(cpuMillis)));
    }

    increment(cpuMillis) {
      for (const start = process.cpuUsage(); process.cpuUsage(start).user < 1000 * cpuMillis; ) {
        JSON.stringify(Array(1000).fill(0));
      }
      const count = (this.ctx.storage.kv.get('count') ?? 0) + 1;
      this.ctx.storage.kv.put('count', count);
      return JSON.stringify({ count, processId: process.pid });
    }
  }
  export default {
    fetch: (request, env) => env.COUNTERS.getByName(new URL(request.url).pathname).fetch(request),
  };`;
const BATCH_SIZE = 8;

interface Answer {
  count: number;
  processId: number;
}

const cluster = new DevCluster();
const projectDirectory = mkdtempSync(join(tmpdir(), 'tenure-project-'));
beforeAll(async () => {
  const bindings = [{ name: 'COUNTERS', class_name: 'Counter' }];
  const settings = { main: 'main.js', durable_objects: { bindings } };
  writeFileSync(join(projectDirectory, 'wrangler.json'), JSON.stringify(settings));
  writeFileSync(join(projectDirectory, 'main.js'), SOURCE);
  await cluster.start(['--nodes', '1', '--app', projectDirectory]);
});
afterAll(async () => {
  await cluster.stop();
  rmSync(projectDirectory, { recursive: true });
});

async function readProcessId(name: string): Promise<number> {
  return ((await (await fetch(`${cluster.urls[0]}/${name}`)).json()) as Answer).processId;
}

/** Keeps a batch of long messages in flight until `isDone`, and returns the answers. */
async function sendLongMessages(
  name: string,
  isDone: (last: Answer) => Promise<boolean> | boolean,
) {
  const client = new PlainClient(`${cluster.urls[0]}/${name}`);
  await new Promise((resolve) => client.socket.once('open', resolve));
  const answers: Answer[] = [];
  do {
    Array.from({ length: BATCH_SIZE }, () => client.socket.send('50'));
    for (let index = 0; index < BATCH_SIZE; index++) {
      answers.push(JSON.parse(String(await client.receive())) as Answer);
    }
  } while (!(await isDone(answers.at(-1) as Answer)));
  client.socket.terminate();
  return answers;
}

test('moves to a spare worker with its socket, and applies each message once', async () => {
  const mainProcessId = await readProcessId('busy');
  let neighbor = 'neighbor';
  while ((await readProcessId(neighbor)) !== mainProcessId) {
    neighbor += '+';
  }

  const answers = await sendLongMessages('busy', ({ processId }) => processId !== mainProcessId);

  expect(answers[0]?.processId).toBe(mainProcessId);
  expect(answers.map(({ count }) => count)).toEqual(answers.map((_, index) => index + 2));
  expect(await readProcessId(neighbor)).toBe(mainProcessId);
});

test('stays in its worker while it has a socket with listeners', async () => {
  const mainProcessId = await readProcessId('listener');
  const countAssignments = () =>
    cluster.sumMetric('tenure_events_total{event="script_isolated"}').catch(() => 0);
  const finalCount = (await countAssignments()) + 1;
  let remainingBatchCount = 2;

  const answers = await sendLongMessages(
    'listener',
    async () => (await countAssignments()) === finalCount && --remainingBatchCount === 0,
  );

  expect(new Set(answers.map(({ processId }) => processId))).toEqual(new Set([mainProcessId]));
  await expect.poll(() => readProcessId('listener')).not.toBe(mainProcessId);
});
