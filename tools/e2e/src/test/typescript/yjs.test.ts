import { randomBytes } from 'node:crypto';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import NodeWebSocket from 'ws';
import { WebsocketProvider } from 'y-websocket';
import * as Y from 'yjs';
import { ByteWriter } from '../../../../../clients/typescript/src/bytes.js';
import { expectFailure } from '../../../../testing/src/main/typescript/expect-failure.js';
import { DevCluster, ROOT_DIRECTORY } from './dev-cluster.js';

const JAVA_EXPORT_PATH = join(
  ROOT_DIRECTORY,
  'tools/e2e/src/test/resources/yjs-java-example.jsonl',
);
const cluster = new DevCluster();

beforeAll(() => cluster.start(['--app', join(ROOT_DIRECTORY, 'examples/yjs')]));
afterAll(() => cluster.stop());

function createProvider(
  nodeUrl: string | undefined,
  room: string,
  onClose?: (reason: string) => void,
  document = new Y.Doc(),
): WebsocketProvider {
  const serverUrl = `${nodeUrl?.replace('http', 'ws') ?? ''}/objects/yjs`;
  const provider = new WebsocketProvider(serverUrl, room, document, {
    WebSocketPolyfill: NodeWebSocket as unknown as typeof WebSocket,
    // Otherwise providers in one process would also sync directly.
    disableBc: true,
  });
  provider.on('connection-close', (event) => onClose?.(event?.reason ?? ''));
  onTestFinished(() => {
    provider.destroy();
    provider.doc.destroy();
  });
  return provider;
}

async function connect(...options: Parameters<typeof createProvider>): Promise<WebsocketProvider> {
  const provider = createProvider(...options);
  await expect.poll(() => provider.synced).toBe(true);
  return provider;
}

async function expectFirstSync(room: string): Promise<WebsocketProvider> {
  const closeReasons: string[] = [];
  const provider = createProvider(cluster.urls[2], room, (reason) => closeReasons.push(reason));
  await expect.poll(() => provider.synced || closeReasons.length > 0).toBe(true);
  expect(closeReasons, 'closed before the first sync').toEqual([]);
  return provider;
}

function createDocument(clientId: number): Y.Doc {
  const document = Object.assign(new Y.Doc(), { clientID: clientId });
  // Yjs cleans up formatting only in a text that exists before the update, as in an editor.
  document.getText('text');
  return document;
}

function findFormattedSpan(provider: WebsocketProvider): unknown {
  return (provider.doc.getText('text').toDelta() as object[]).find((span) => 'attributes' in span);
}

function readText(provider: WebsocketProvider): string {
  return provider.doc.getText('text').toJSON();
}

function appendText(provider: WebsocketProvider, suffix: string): void {
  provider.doc.getText('text').insert(readText(provider).length, suffix);
}

function readAwareness(provider: WebsocketProvider, other: WebsocketProvider): unknown {
  return provider.awareness.getStates().get(other.doc.clientID);
}

function sendAwareness(
  provider: WebsocketProvider,
  clientId: number,
  clock: number,
  state: unknown,
): void {
  const AWARENESS_MESSAGE = 1;
  const update = new ByteWriter().writeVarint(1).writeVarint(clientId).writeVarint(clock);
  update.writeString(JSON.stringify(state));
  provider.ws?.send(
    new ByteWriter().writeVarint(AWARENESS_MESSAGE).writeBytes(update.getBytes()).getBytes(),
  );
}

function sendUpdate(provider: WebsocketProvider, update: Uint8Array): void {
  const [SYNC_MESSAGE, UPDATE_STEP] = [0, 2];
  const message = new ByteWriter().writeVarint(SYNC_MESSAGE).writeVarint(UPDATE_STEP);
  provider.ws?.send(message.writeBytes(update).getBytes());
}

async function readSequence(room: string): Promise<number> {
  return Number((await cluster.locateObject(`yjs/${room}`)).position?.split('.')[1]);
}

async function fetchDocument(room: string): Promise<Y.Doc> {
  const document = new Y.Doc();
  const response = await fetch(`${cluster.urls[0] ?? ''}/objects/yjs/${room}`);
  Y.applyUpdate(document, new Uint8Array(await response.arrayBuffer()));
  return document;
}

/** Returns the sizes of the updates that a new client receives, once it equals `author`. */
async function measureFirstSync(author: WebsocketProvider): Promise<number[]> {
  const reader = await connect(cluster.urls[1], author.roomname);
  await waitUntilEqual(reader, author);
  const sizes: number[] = [];
  const document = new Y.Doc();
  document.on('update', (update) => sizes.push(update.length));
  await waitUntilEqual(
    await connect(cluster.urls[2], author.roomname, undefined, document),
    author,
  );
  expect(document.getText('text').toJSON()).toBe(readText(author));
  return sizes;
}

async function waitUntilEqual(left: { doc: Y.Doc }, right: { doc: Y.Doc }): Promise<void> {
  await expect.poll(() => Y.equalSnapshots(Y.snapshot(left.doc), Y.snapshot(right.doc))).toBe(true);
}

test('opens a document of the Java example', async () => {
  await cluster.runBucketCommand('import', JAVA_EXPORT_PATH);

  const reader = await connect(cluster.urls[0], 'from-java');

  expect(readText(reader)).toBe('written by the Java example');
  expect(findFormattedSpan(reader)).toEqual({ insert: 'written', attributes: { bold: true } });
});

test('stores every kind of content, and a reconnect logs nothing again', async () => {
  const author = await connect(cluster.urls[0], 'content');
  const reader = await connect(cluster.urls[1], 'content');
  const map = author.doc.getMap('map');
  map.set('any', {
    list: [1, -300, 0.5, 0.1, 2n ** 60n, null, true, 'é'],
    bytes: Uint8Array.of(1),
  });
  map.set('binary', Uint8Array.of(1, 2));
  map.set('nested', new Y.Map([['key', new Y.XmlElement('p')]]));
  map.set('subdocument', new Y.Doc());
  map.delete('nested');
  appendText(author, 'text 😀 deleted');
  author.doc.getText('text').format(0, 4, { bold: true });
  author.doc.getText('text').delete(7, 8);
  author.doc.getText('text').insertEmbed(0, { image: 'a.png' });
  author.doc.getText('text').insert(0, '>');
  await expect.poll(() => readText(reader)).toBe('>text 😀');
  const sequence = await readSequence('content');

  author.disconnect();
  author.connect();
  await expect.poll(() => author.synced).toBe(true);
  // This write follows the reconnect's messages on the same socket.
  author.doc.getText('text').insert(0, '>');
  await expect.poll(() => readText(reader)).toBe('>>text 😀');

  expect(await readSequence('content')).toBe(sequence + 1);
  const newcomer = await connect(cluster.urls[2], 'content');
  expect(Y.equalSnapshots(Y.snapshot(newcomer.doc), Y.snapshot(author.doc))).toBe(true);
  expect(newcomer.doc.getMap('map').get('any')).toEqual(map.get('any'));
});

test('syncs a newcomer to a document of 30 MB on one socket', async () => {
  const author = await connect(cluster.urls[0], 'large');
  const sequence = await readSequence('large');
  for (let index = 0; index < 30; index++) {
    author.doc.getMap('files').set(`file-${index}`, new Uint8Array(1_000_000));
  }
  await expect.poll(() => readSequence('large')).toBeGreaterThanOrEqual(sequence + 30);

  const closeReasons: string[] = [];
  const startMillis = performance.now();
  const newcomer = await connect(cluster.urls[1], 'large', (reason) => closeReasons.push(reason));
  console.info(`syncing took ${Math.round(performance.now() - startMillis)} ms`);

  expect(newcomer.doc.getMap('files').size).toBe(30);
  expect(closeReasons).toEqual([]);
});

test('syncs newcomers to a document of 70 MB that the Java example has stored', async () => {
  const author = createDocument(1);
  const entries: { key: string; base64: string }[] = [];
  author.on('update', (update) => {
    const key = `update/${String(entries.length).padStart(12, '0')}`;
    entries.push({ key, base64: Buffer.from(update).toString('base64') });
  });
  author.getText('text').insert(0, 'Title', { bold: true });
  for (let index = 0; index < 35; index++) {
    author.getMap('files').set(`file-${index}`, new Uint8Array(randomBytes(2_000_000)));
  }
  const exported = JSON.parse(readFileSync(JAVA_EXPORT_PATH, 'utf8')) as object;
  const exportPath = join(cluster.directory, 'huge.jsonl');
  writeFileSync(exportPath, JSON.stringify({ ...exported, name: 'huge', entries }));
  await cluster.runBucketCommand('import', exportPath);
  const closeReasons: string[] = [];

  // At least one of them is on another node than the owner.
  const newcomers = await Promise.all(
    cluster.urls.slice(1).map((url) => connect(url, 'huge', (reason) => closeReasons.push(reason))),
  );

  expect(closeReasons).toEqual([]);
  const expected = Y.encodeStateAsUpdate(author);
  for (const { doc } of newcomers) {
    expect(Buffer.compare(Y.encodeStateAsUpdate(doc), expected)).toBe(0);
  }
}, 180_000);

// A crash keeps whole transactions in order, and so does a restore, at a position of our choice.
test('has an update wholly or not at all after each of its transactions', async () => {
  const author = await connect(cluster.urls[0], 'parts');
  const observer = await connect(cluster.urls[1], 'parts');
  appendText(author, 'earlier');
  await waitUntilEqual(author, observer);
  const { position } = await cluster.locateObject('yjs/parts');
  const [epoch = 0, firstSequence = 0] = position?.split('.').map(Number) ?? [];
  const file = randomBytes(9_000_000);
  author.doc.getMap('files').set('file', new Uint8Array(file));
  author.doc.getMap('trigger').set('compaction', true);
  await waitUntilEqual(author, observer);
  await expect.poll(() => readSequence('parts')).toBeGreaterThan(firstSequence + 5);
  [author, observer].forEach((provider) => provider.disconnect());
  const expectFile = (document: Y.Doc) => {
    expect(document.getText('text').toJSON()).toBe('earlier');
    expect(file.compare(document.getMap<Uint8Array>('files').get('file') ?? Buffer.of())).toBe(0);
  };
  const restoreAfter = (transactionCount: number) =>
    cluster.runAdminCommand(
      'restore',
      'yjs/parts',
      `--at=${epoch}.${firstSequence + transactionCount}`,
    );

  // The file takes three transactions and the trigger one. The compaction has written one part.
  await restoreAfter(5);
  expectFile(await fetchDocument('parts'));
  await restoreAfter(2);
  const restored = await fetchDocument('parts');
  expect([restored.getText('text').toJSON(), restored.getMap('files').size]).toEqual([
    'earlier',
    0,
  ]);

  // A small update must not take the key of the orphaned parts.
  const editor = await connect(cluster.urls[1], 'parts');
  editor.doc.getMap('other').set('key', 1);
  await expect.poll(async () => (await fetchDocument('parts')).getMap('other').size).toBe(1);
  cluster.killWorkers();
  await expect.poll(async () => (await fetchDocument('parts')).getMap('other').size).toBe(1);
  author.connect();
  await expect.poll(() => editor.doc.getMap('files').size).toBe(1);
  expectFile(await fetchDocument('parts'));
}, 180_000);

test('shows awareness to a newcomer, and removes it on close', async () => {
  const first = await connect(cluster.urls[0], 'awareness');
  first.awareness.setLocalState({ cursor: 3 });
  const second = await connect(cluster.urls[1], 'awareness');
  await expect.poll(() => readAwareness(second, first)).toEqual({ cursor: 3 });
  first.shouldConnect = false;
  first.ws?.close();
  await expect.poll(() => readAwareness(second, first), { timeout: 20_000 }).toBeUndefined();
});

test('keeps a link when a newcomer loads 200 kB', async () => {
  const first = await connect(cluster.urls[0], 'link', undefined, createDocument(1));
  const second = await connect(cluster.urls[1], 'link', undefined, createDocument(2));
  first.doc.getText('text').insert(0, 'draft', { link: '/contract' });
  first.doc.getText('text').insert(5, 'x'.repeat(200_000), {});
  await waitUntilEqual(first, second);
  second.doc.getText('text').insert(5, 'contract');
  second.doc.getText('text').delete(0, 5);
  await waitUntilEqual(first, second);

  const newcomer = await connect(cluster.urls[2], 'link', undefined, createDocument(3));

  expect(findFormattedSpan(newcomer)).toEqual({
    insert: 'contract',
    attributes: { link: '/contract' },
  });
});

test.each([600_000, 4_000_000])('keeps formatting when a newcomer loads %i bytes', async (size) => {
  const author = await connect(cluster.urls[0], `formatting-${size}`);
  const reader = await connect(cluster.urls[1], author.roomname);
  const text = author.doc.getText('text');
  text.insert(0, 'title and body');
  text.format(0, 5, { link: '/old' });
  text.format(0, 5, { link: '/new' });
  appendText(author, 'x'.repeat(size));
  appendText(author, '.');
  await waitUntilEqual(author, reader);
  const expected = { insert: 'title', attributes: { link: '/new' } };
  expect(findFormattedSpan(reader)).toEqual(expected);

  const newcomer = await connect(cluster.urls[2], author.roomname, undefined, createDocument(3));

  expect(findFormattedSpan(newcomer)).toEqual(expected);
});

test.each([0, 600_000, 4_000_000])(
  'keeps formatting when a local copy loads during a sync with %i bytes of padding',
  async (paddingBytes) => {
    const author = await connect(cluster.urls[0], `local-copy-${paddingBytes}`);
    const observer = await connect(cluster.urls[1], author.roomname);
    const text = author.doc.getText('text');
    text.insert(0, 'Hello world');
    text.format(0, 5, { bold: true });
    const localCopy = Y.encodeStateAsUpdate(author.doc);
    const undoManager = new Y.UndoManager(text);
    text.delete(0, 5);
    undoManager.undo();
    author.doc.getMap('files').set('padding', new Uint8Array(paddingBytes));
    appendText(author, '.');
    await waitUntilEqual(author, observer);

    const reader = createProvider(cluster.urls[2], author.roomname, undefined, createDocument(3));
    // The provider's own listener runs first, and sends an empty state vector.
    reader.ws?.addEventListener('open', () => Y.applyUpdate(reader.doc, localCopy));

    await expect.poll(() => reader.synced).toBe(true);
    expect(findFormattedSpan(reader)).toEqual({ insert: 'Hello', attributes: { bold: true } });
  },
);

test.each([0, 600_000, 3_900_000, 4_000_000, 9_000_000])(
  'keeps a format marker that was redundant in an earlier version with %i bytes of padding',
  async (paddingBytes) => {
    const room = `redundant-${paddingBytes}`;
    // Of two concurrent markers at index 0, that of the lower client id is redundant.
    const first = await connect(cluster.urls[0], room, undefined, createDocument(2));
    const second = await connect(cluster.urls[1], room, undefined, createDocument(1));
    // It has no text yet, so it cleans up no formatting.
    const observer = await connect(cluster.urls[2], room);
    appendText(first, 'one two three');
    await waitUntilEqual(first, second);
    const firstSocket = first.ws as unknown as NodeWebSocket;
    firstSocket.pause();
    second.doc.getText('text').format(0, 3, { bold: true });
    await waitUntilEqual(second, observer);
    second.disconnect();
    first.doc.getText('text').format(0, 13, { bold: true });
    first.doc.getMap('files').set('padding', new Uint8Array(paddingBytes));
    first.doc.getText('text').format(0, 13, { bold: null });
    firstSocket.resume();
    await waitUntilEqual(first, observer);
    const expected = { insert: 'one', attributes: { bold: true } };
    expect(findFormattedSpan(first)).toEqual(expected);

    const newcomer = await connect(cluster.urls[2], room, undefined, createDocument(3));

    await waitUntilEqual(newcomer, first);
    expect(findFormattedSpan(first)).toEqual(expected);
  },
);

test('leaves no structs pending between the messages of a sync', async () => {
  const author = await connect(cluster.urls[0], 'pending');
  const observer = await connect(cluster.urls[1], 'pending');
  author.doc.getText('text').insert(0, 'Title', { bold: true });
  for (let index = 0; index < 3; index++) {
    author.doc.getMap('files').set(`file-${index}`, new Uint8Array(2_100_000));
  }
  await waitUntilEqual(author, observer);
  const document = createDocument(3);
  // Yjs encodes all pending structs again for each message, which takes quadratic time.
  let hadPendingStructs = false;
  document.on('afterTransaction', () => {
    hadPendingStructs ||= document.store.pendingStructs !== null;
  });

  await waitUntilEqual(author, await connect(cluster.urls[2], 'pending', undefined, document));

  expect(hadPendingStructs).toBe(false);
});

test('merges overlapping and reordered updates into one message', async () => {
  const uploader = await connect(cluster.urls[0], 'overlaps');
  const observer = await connect(cluster.urls[1], 'overlaps');
  const author = createDocument(1);
  const [text, list] = [author.getText('text'), author.getArray('list')];
  text.insert(0, '[]');
  const updates = [Y.encodeStateAsUpdate(author)];
  // Yjs merges the repetitions of each edit into one struct.
  const edits = [
    () => text.insert(text.length - 1, 'é😀'),
    () => list.push([1, { key: 'value' }]),
    () => {
      author.getArray('deleted').push([1, 2]);
      author.getArray('deleted').delete(0, 2);
    },
  ];
  for (const applyEdit of edits) {
    const stateVectors = [];
    for (let index = 0; index < 4; index++) {
      stateVectors.push(Y.encodeStateVector(author));
      applyEdit();
      updates.push(Y.encodeStateAsUpdate(author, stateVectors.slice(-2)[0]));
    }
  }
  updates.reverse().forEach((update) => sendUpdate(uploader, update));
  await waitUntilEqual({ doc: author }, observer);
  const document = createDocument(3);
  let updateCount = 0;
  document.on('update', () => updateCount++);

  await connect(cluster.urls[2], 'overlaps', undefined, document);

  expect(Y.encodeStateAsUpdate(document)).toEqual(Y.encodeStateAsUpdate(author));
  expect(updateCount).toBe(1);
});

test.each([1, 2, 3, 4, 5, 6])(
  'a reader of random formatting deletes nothing, seed %i',
  async (seed) => {
    const room = `random-${seed}`;
    let randomState = seed;
    const nextInteger = (bound: number): number => {
      randomState = (randomState * 48_271) % 2_147_483_647;
      return randomState % bound;
    };
    // One document edits under several client ids, so no cleanup is due to concurrency.
    const author = createDocument(1);
    const text = author.getText('text');
    const uploader = await connect(cluster.urls[0], room);
    const applyRandomEdit = (): void => {
      // A partial sync most often erases the markers at index 0.
      const index = nextInteger(2) * nextInteger(Math.min(text.length, 80));
      const attributes = { [`key${nextInteger(2)}`]: nextInteger(4) || null };
      const kind = nextInteger(3);
      if (kind === 0) text.insert(index, 'word', attributes);
      else if (kind === 1) text.format(index, 1 + nextInteger(12), attributes);
      else text.delete(index, 1 + nextInteger(4));
    };
    const observer = await connect(cluster.urls[1], room);
    const document = createDocument(100);
    const uploadEdits = (paddingBytes: number): void => {
      const stateVector = Y.encodeStateVector(author);
      // With frequent changes, dependencies between clients alone keep a partial sync pending.
      if (text.length > 300 && nextInteger(3) === 0) author.clientID = 1 + nextInteger(6);
      text.insert(text.length, 'x'.repeat(50));
      for (let step = 0; step < 10; step++) {
        applyRandomEdit();
        Y.cleanupYTextFormatting(text);
        // Like uploads after a reconnect, these overlap and omit deleted content.
        if (nextInteger(3) === 0) sendUpdate(uploader, Y.encodeStateAsUpdate(author, stateVector));
      }
      author.getArray('files').push([new Uint8Array(paddingBytes)]);
      sendUpdate(uploader, Y.encodeStateAsUpdate(author, stateVector));
    };
    for (let round = 0; round < 20; round++) {
      uploadEdits(nextInteger(800_000));
      // Some readers return with an earlier version.
      if (round === 3 && seed % 3 === 0) Y.applyUpdate(document, Y.encodeStateAsUpdate(author));
    }
    await waitUntilEqual({ doc: author }, observer);

    let deletionCount = 0;
    document.on('afterTransaction', (transaction) => {
      if (transaction.local) deletionCount += transaction.deleteSet.clients.size;
    });
    const reader = createProvider(cluster.urls[2], room, undefined, document);
    let messageCount = 0;
    reader.ws?.addEventListener('message', () => {
      // Live edits arrive during the sync, and for even seeds the reader also reconnects.
      if (++messageCount <= 5) uploadEdits(1);
      if (messageCount === 5 && seed % 2 === 0) reader.ws?.close();
    });

    await expect.poll(() => reader.synced).toBe(true);
    expect(deletionCount).toBe(0);
    await waitUntilEqual({ doc: author }, reader);
    expect(document.getText('text').toDelta()).toEqual(text.toDelta());
  },
);

test('syncs a newcomer to an update of almost 4 MiB that follows others', async () => {
  const author = await connect(cluster.urls[0], 'joined');
  const reader = await connect(cluster.urls[1], 'joined');
  appendText(author, 'x'.repeat(100_000));
  author.doc.getMap('files').set('image', new Uint8Array(4_190_000));
  await waitUntilEqual(author, reader);

  await waitUntilEqual(author, await expectFirstSync('joined'));
});

test('syncs a newcomer to 500,000 separate deletions', async () => {
  const author = await connect(cluster.urls[0], 'deletions');
  const sequence = await readSequence('deletions');
  const deletions = new ByteWriter().writeVarint(0).writeVarint(1);
  deletions.writeVarint(2 ** 30).writeVarint(500_000);
  for (let index = 0; index < 500_000; index++) {
    deletions.writeVarint(2 * index).writeVarint(1);
  }
  sendUpdate(author, deletions.getBytes());
  await expect.poll(() => readSequence('deletions')).toBeGreaterThan(sequence);

  await expectFirstSync('deletions');
});

test('sends a large update and its deletions to a newcomer in small messages', async () => {
  const author = await connect(cluster.urls[0], 'small-messages');
  const delta = Array.from({ length: 200 }, (_, step) =>
    step % 2 ? { delete: 1 } : { retain: 1 },
  );
  author.doc.transact(() => {
    for (let index = 0; index < 300; index++) {
      const text = author.doc.getText(`page-${index}`);
      text.insert(0, 'ab'.repeat(100));
      text.applyDelta(delta);
    }
  });
  appendText(author, '[]');
  author.doc.getText('text').insert(1, 'aé😀'.repeat(90_000));

  const sizes = await measureFirstSync(author);

  await expectFailure('largest update', () =>
    expect(Math.max(...sizes), 'largest update').toBeLessThan(200_000),
  );
});

test('syncs 28 MB of offline edits', async () => {
  const author = await connect(cluster.urls[0], 'offline');
  const reader = await connect(cluster.urls[1], 'offline');
  let isRefused = false;
  author.on('connection-close', (event) => (isRefused ||= event?.code === 1009));
  author.disconnect();
  for (const name of ['first', 'second']) {
    author.doc.getMap('files').set(name, new Uint8Array(14_000_000));
  }

  author.connect();

  await expect.poll(() => isRefused || reader.doc.getMap('files').size === 2).toBe(true);
  expect(isRefused).toBe(false);
  expect((await fetchDocument('offline')).getMap('files').size).toBe(2);
});

test.each([20_000, 2_000_000])('relays an awareness state of %i bytes', async (byteCount) => {
  const author = await connect(cluster.urls[0], `avatar-${byteCount}`);
  const reader = await connect(cluster.urls[1], author.roomname);
  const state = { avatar: 'x'.repeat(byteCount) };

  author.awareness.setLocalState(state);

  await expect.poll(() => readAwareness(reader, author)).toEqual(state);
});

test('relays the awareness of a client that first repeated that of another', async () => {
  const late = await connect(cluster.urls[0], 'repeated');
  late.awareness.setLocalState(null);
  late.disconnect();
  const other = await connect(cluster.urls[1], 'repeated');
  other.awareness.setLocalState({ cursor: 1 });
  late.connect();
  await expect.poll(() => readAwareness(late, other)).toEqual({ cursor: 1 });

  late.awareness.setLocalState({ cursor: 2 });

  await expect.poll(() => readAwareness(other, late)).toEqual({ cursor: 2 });
});

test('removes the awareness of a closed tab that another tab forwarded first', async () => {
  const firstTab = await connect(cluster.urls[0], 'tabs');
  const observer = await connect(cluster.urls[1], 'tabs');
  sendAwareness(firstTab, 1, 1, { cursor: 1 });
  await expect.poll(() => observer.awareness.getStates().has(1)).toBe(true);
  const secondTab = await connect(cluster.urls[0], 'tabs', undefined, createDocument(1));

  secondTab.shouldConnect = false;
  secondTab.ws?.close();

  await expect.poll(() => readAwareness(observer, secondTab), { timeout: 20_000 }).toBeUndefined();
});

test('relays the removal of an awareness state with an unchanged clock', async () => {
  const sender = await connect(cluster.urls[0], 'expired');
  const observer = await connect(cluster.urls[1], 'expired');

  sendAwareness(sender, 1, 1, { cursor: 1 });
  sendAwareness(sender, 1, 1, null);
  appendText(sender, 'a');

  await waitUntilEqual(sender, observer);
  expect(observer.awareness.getStates().has(1)).toBe(false);
});

test('shows the awareness of others to a client that has reconnected', async () => {
  const author = await connect(cluster.urls[0], 'reconnected');
  const reader = await connect(cluster.urls[1], 'reconnected');
  // The periodic renewal would restore the state.
  clearInterval(author.awareness._checkInterval as NodeJS.Timeout);
  author.awareness.setLocalState({ cursor: 1 });
  await expect.poll(() => readAwareness(reader, author)).toEqual({ cursor: 1 });

  reader.disconnect();
  await expect.poll(() => reader.synced).toBe(false);
  reader.connect();

  // The document sends the awareness states before its answer to the sync.
  await expect.poll(() => reader.synced).toBe(true);
  await expectFailure('awareness after the reconnect', () =>
    expect(readAwareness(reader, author), 'awareness after the reconnect').toEqual({ cursor: 1 }),
  );
});

test('serves a document in ranges', async () => {
  const author = await connect(cluster.urls[0], 'ranges');
  appendText(author, 'x'.repeat(150));
  await waitUntilEqual(author, await connect(cluster.urls[1], 'ranges'));
  const fetchRange = (range: string) =>
    fetch(`${cluster.urls[0] ?? ''}/objects/yjs/ranges`, { headers: { range: `bytes=${range}` } });

  const responses = await Promise.all(['0-99', '100-199', '200-299'].map(fetchRange));

  expect(responses.map(({ status }) => status)).toEqual([206, 206, 416]);
  expect(new Set(responses.map(({ headers }) => headers.get('etag'))).size).toBe(1);
  const update = await new Blob(
    await Promise.all(responses.map((part) => part.blob())),
  ).arrayBuffer();
  expect(new Uint8Array(update)).toEqual(Y.encodeStateAsUpdate(author.doc));
});

test('compacts its updates, and loads them in a new instance', async () => {
  const author = await connect(cluster.urls[0], 'compacted');
  const reader = await connect(cluster.urls[1], 'compacted');
  const files = author.doc.getMap('files');
  files.set(
    'kept',
    new Uint8Array(5_000_000).map((_, index) => index % 251),
  );
  for (let index = 0; index < 2000; index++) {
    files.set('replaced', new Uint8Array(5000));
    appendText(author, String(index));
  }
  await waitUntilEqual(author, reader);
  [author, reader].forEach((provider) => provider.disconnect());
  const exported = await cluster.runBucketCommand('export', 'yjs/compacted');
  const { entries } = JSON.parse(exported) as { entries: { key: string }[] };
  cluster.killWorkers();

  const newcomer = await connect(cluster.urls[2], 'compacted');

  expect(entries.map(({ key }) => key)).not.toContain('update/v2/000000000000');
  expect(entries.length).toBeLessThan(2500);
  expect(readText(newcomer)).toBe(readText(author));
  const [actual, expected] = [newcomer.doc.getMap('files'), files].map((map) => map.get('kept'));
  expect(Buffer.compare(actual as Uint8Array, expected as Uint8Array)).toBe(0);
}, 180_000);

test('closes a socket after a malformed update, and keeps the document', async () => {
  const author = await connect(cluster.urls[0], 'malformed');
  const closeReasons: string[] = [];
  const sender = await connect(cluster.urls[1], 'malformed', (reason) => closeReasons.push(reason));

  sendUpdate(sender, Uint8Array.of(1, 5, 1));

  await expect.poll(() => closeReasons[0]).toContain('not in the protocol');
  appendText(author, 'intact');
  await waitUntilEqual(author, await connect(cluster.urls[2], 'malformed'));
});

test('converges through a crash of the owner', async () => {
  const { owner } = await cluster.locateObject('yjs/crash');
  const [firstUrl, secondUrl] = cluster.urls.filter((url) => url !== owner.url);
  const first = await connect(firstUrl, 'crash');
  const second = await connect(secondUrl, 'crash');
  for (let round = 0; round < 500; round++) {
    appendText(first, 'a');
    appendText(second, 'b');
    if (round === 250) {
      await expect.poll(() => readText(first)).toContain('b');
      cluster.crashNodeAndWipeDisk(owner);
    }
  }

  await expect.poll(() => [readText(first).length, readText(second).length]).toEqual([1000, 1000]);
  expect(readText(second)).toBe(readText(first));
  expect(readText(await connect(firstUrl, 'crash'))).toBe(readText(first));
  first.awareness.setLocalState({ cursor: 7 });
  await expect.poll(() => readAwareness(second, first)).toEqual({ cursor: 7 });
});
