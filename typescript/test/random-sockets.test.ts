// For a longer run: FIRST_SEED=1 SEED_COUNT=2000 npx vitest run typescript/test/random-sockets
import { once } from 'node:events';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, test } from 'vitest';
import NodeWebSocket from 'ws';
import { Random } from '../../clients/typescript/test/simulation/random.js';
import { DevCluster } from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import type { SocketStep } from './socket-interpreter/src/program.js';
import { startWorkerd } from './workerd.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 1);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 20);
const PROJECT_DIRECTORY = join(import.meta.dirname, 'socket-interpreter');
const ROUND_COUNT = 6;
/** Few, so that different steps often send equal messages. */
const TEXTS = ['a', 'b', 'é😀', ''];

/** A socket joins, and then socket 0, which is never closed, sends `messages` without waiting. */
type Round = SocketStep[][];

const cluster = new DevCluster();
let workerd: Awaited<ReturnType<typeof startWorkerd>>;

beforeAll(async () => {
  workerd = await startWorkerd(PROJECT_DIRECTORY, 0);
  await cluster.start(['--nodes', '2', '--app', PROJECT_DIRECTORY]);
});
afterAll(() => Promise.all([workerd.stop(), cluster.stop()]));

function generateRounds(random: Random): Round[] {
  const drawList = <Item>(maxCount: number, drawItem: () => Item) =>
    Array.from({ length: random.drawInteger(maxCount + 1) }, drawItem);
  return Array.from({ length: ROUND_COUNT }, (_, round) => {
    const drawIndex = () => random.drawInteger(round + 1);
    const drawStep = (): SocketStep => {
      const [fraction, text] = [random.drawFraction(), random.drawItem(TEXTS) as string];
      if (fraction < 0.55) {
        const [omitted, repeated] = [drawList(2, drawIndex), drawList(1, drawIndex)];
        return { kind: 'loop', text, isBinary: fraction < 0.2, omitted, repeated };
      } else if (fraction < 0.8) {
        return { kind: 'send', text, index: drawIndex() };
      }
      return fraction < 0.83 ? { kind: 'close', index: 1 + drawIndex() } : { kind: 'put' };
    };
    return drawList(5, () => drawList(6, drawStep));
  });
}

/** Returns what each socket has received, with its close code. */
async function runRounds(urls: string[], seed: number, rounds: Round[]): Promise<string[][]> {
  const sockets: NodeWebSocket[] = [];
  const transcripts: Promise<string[]>[] = [];
  for (const [index, messages] of rounds.entries()) {
    const socket = new NodeWebSocket(`${urls[index % urls.length]}/seed${seed}?index=${index}`);
    const received: string[] = [];
    socket.on('message', (data: Buffer, isBinary) => {
      received.push(`${isBinary ? 'binary' : 'text'} ${data.toString()}`);
      socket.emit(`received ${data.toString()}`);
    });
    transcripts.push(once(socket, 'close').then(([code]) => [...received, `close ${code}`]));
    await once(socket, 'received joined');
    const [controller = socket] = sockets;
    sockets.push(socket);
    messages.forEach((steps) => controller.send(JSON.stringify(steps)));
    controller.send(JSON.stringify([{ kind: 'send', text: 'done', index: 0 }]));
    await once(controller, 'received done');
  }
  sockets[0]?.send(JSON.stringify(sockets.map((_, index) => ({ kind: 'close', index }))));
  return Promise.all(transcripts);
}

test.each(Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index))(
  'each socket of program %i receives what it does on workerd',
  async (seed) => {
    const rounds = generateRounds(new Random(seed));

    const [expected, transcripts] = await Promise.all(
      [[workerd.url], cluster.urls].map((urls) => runRounds(urls, seed, rounds)),
    );

    expect(transcripts).toEqual(expected);
  },
);
