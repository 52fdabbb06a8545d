import { join } from 'node:path';
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import NodeWebSocket from 'ws';
import * as Y from 'yjs';
import { ByteWriter } from '../../../../../clients/typescript/src/bytes.js';
import { DevCluster, ROOT_DIRECTORY } from './dev-cluster.js';

const SYNC_MESSAGE = 0;
const [STATE_VECTOR_STEP, MISSING_UPDATES_STEP, UPDATE_STEP] = [0, 1, 2];
const NEWCOMER_COUNT = 30;

const cluster = new DevCluster();

beforeAll(() =>
  cluster.start(['--nodes', '1', '--app', join(ROOT_DIRECTORY, 'examples/yjs')], '256m'),
);
afterAll(() => cluster.stop());

/**
 * Sends `updates`, requests the document, and pauses the socket inside its answer.
 * `result` is "synced", or the reason of an earlier close.
 */
async function startSync(room: string, updates: Uint8Array[] = []) {
  const socket = new NodeWebSocket(`${cluster.urls[0] ?? ''}/objects/yjs/${room}`);
  onTestFinished(() => socket.terminate());
  const sendSync = (step: number, body: Uint8Array) =>
    socket.send(
      new ByteWriter().writeVarint(SYNC_MESSAGE).writeVarint(step).writeBytes(body).getBytes(),
    );
  socket.on('open', () => {
    updates.forEach((update) => sendSync(UPDATE_STEP, update));
    sendSync(STATE_VECTOR_STEP, Y.encodeStateVector(new Y.Doc()));
  });
  const result = new Promise<string>((resolve) => {
    socket.on('error', ({ message }) => resolve(message));
    socket.on('close', (code, reason) => resolve(`${code} ${reason.toString()}`));
    socket.on('message', ([type, step]: Buffer) => {
      if (type === SYNC_MESSAGE && step === MISSING_UPDATES_STEP) {
        resolve('synced');
      }
    });
  });
  const paused = new Promise<void>((resolve) => {
    socket.on('upgrade', ({ socket: stream }) => {
      const pauseInMessage = () => {
        if (stream.bytesRead > 10_000) {
          stream.off('data', pauseInMessage);
          socket.pause();
          resolve();
        }
      };
      socket.on('open', () => stream.on('data', pauseInMessage));
    });
  });
  await Promise.race([paused, result]);
  return { socket, result };
}

function finishSync({ socket, result }: Awaited<ReturnType<typeof startSync>>): Promise<string> {
  socket.resume();
  return result;
}

test.each([false, true])(
  'syncs simultaneous newcomers to 3.9 MB; formatted: %s',
  async (isFormatted) => {
    const room = `formatted-${String(isFormatted)}`;
    const document = new Y.Doc();
    const updates: Uint8Array[] = [];
    document.on('update', (update) => updates.push(update));
    document.getText('title').insert(0, 'title', isFormatted ? { bold: true } : undefined);
    for (let index = 0; index < 78; index++) {
      document.getText('body').insert(0, 'x'.repeat(50_000));
    }
    expect(await finishSync(await startSync(room, updates))).toBe('synced');

    const newcomers = [];
    while (newcomers.length < NEWCOMER_COUNT) {
      newcomers.push(await startSync(room));
    }
    const results = await Promise.all(newcomers.map(finishSync));

    expect(results.filter((result) => result !== 'synced')).toEqual([]);
  },
);
