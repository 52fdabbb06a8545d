// For a longer run: FIRST_SEED=1 SEED_COUNT=2000 npx vitest run typescript/test/random-programs
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import { capi, sqlite, wasm } from '../src/worker/sql/sqlite.js';
import type { ObjectContent, ProgramEvent } from './interpreter/src/program.js';
import { generateProgram } from './program-generator.js';
import { startWorkerd } from './workerd.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 1);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 30);
const PROJECT_DIRECTORY = join(import.meta.dirname, 'interpreter');
const LAST_EVENT: ProgramEvent = { steps: [{ kind: 'deliver', text: 'last' }], throws: false };

const origin = createServer((_request, response) => response.end());
const getOriginPort = () => (origin.address() as AddressInfo).port;
const cluster = new DevCluster();
let workerd: Awaited<ReturnType<typeof startWorkerd>>;

beforeAll(async () => {
  await once(origin.listen(0, '127.0.0.1'), 'listening');
  const alias = { 'tenure:objects': join(PROJECT_DIRECTORY, 'src/workerd-objects.ts') };
  workerd = await startWorkerd(PROJECT_DIRECTORY, getOriginPort(), alias);
  await cluster.start(['--nodes', '1', '--app', PROJECT_DIRECTORY]);
});
afterAll(async () => {
  await Promise.all([workerd.stop(), cluster.stop()]);
  origin.close();
});

class RemoteInterpreter {
  readonly #url: string;

  constructor(serverUrl: string, seed: number) {
    this.#url = `${serverUrl}/seed${seed}`;
  }

  async runProgram(rounds: ProgramEvent[][]): Promise<unknown[]> {
    const originUrl = `http://127.0.0.1:${getOriginPort()}`;
    const outcomes = [];
    for (const events of [...rounds, [LAST_EVENT]]) {
      outcomes.push(
        await Promise.all(events.map((event) => this.call('runEvent', event, originUrl))),
      );
    }
    return outcomes;
  }

  async call(method: string, ...parameters: unknown[]): Promise<{ value?: unknown }> {
    return (await this.#post(method, parameters)).json() as Promise<{ value?: unknown }>;
  }

  async readFile(): Promise<Buffer> {
    return Buffer.from(await (await this.#post('readFile', [])).arrayBuffer());
  }

  #post(method: string, parameters: unknown[]): Promise<Response> {
    return fetch(`${this.#url}/${method}`, { method: 'POST', body: JSON.stringify(parameters) });
  }
}

/** An application may not run this pragma. */
function checkIntegrity(file: Uint8Array): unknown[] {
  const database = new sqlite.oo1.DB(':memory:');
  try {
    const [pointer, flags] = [wasm.allocFromTypedArray(file), capi.SQLITE_DESERIALIZE_FREEONCLOSE];
    capi.sqlite3_deserialize(database, 'main', pointer, file.length, file.length, flags);
    return database.selectValues('PRAGMA integrity_check');
  } finally {
    database.close();
  }
}

test.each(Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index))(
  'program %i behaves as on workerd, and is stored as the worker has it',
  async (seed) => {
    const program = generateProgram(seed);
    const reference = new RemoteInterpreter(workerd.url, seed);
    const tenure = new RemoteInterpreter(cluster.urls[0] ?? '', seed);

    const [expectedOutcomes, outcomes] = await Promise.all(
      [reference, tenure].map((interpreter) => interpreter.runProgram(program)),
    );

    expect.soft(outcomes, 'what the events observed').toEqual(expectedOutcomes);
    const content = await reference.call('readContent');
    expect.soft(await tenure.call('readContent'), 'the content').toEqual(content);
    const listReceived = async () => (await tenure.call('listReceived')).value as string[];
    await expect.poll(listReceived, { interval: 10 }).toContain('last');
    const { sent } = content.value as ObjectContent;
    expect.soft((await listReceived()).sort(), 'the deliveries').toEqual(sent);

    const workerFile = await tenure.readFile();
    expect(await tenure.call('discardInstance')).toHaveProperty('error');
    const nodeFile = await tenure.readFile();
    expect.soft(nodeFile.equals(workerFile), "the node's pages are the worker's").toBe(true);
    expect.soft(await tenure.call('readContent'), 'the reloaded content').toEqual(content);
    expect(checkIntegrity(new Uint8Array(nodeFile))).toEqual(['ok']);
  },
);
