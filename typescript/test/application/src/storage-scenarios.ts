import { captureError, createTarget, type Scenario } from './environment.js';

export const cloneValues: Scenario = async ({ storage }) => {
  const bytes = Uint8Array.of(1, 2);
  const object = { date: new Date(5), map: new Map([[1n, bytes]]), text: 'é\ud800' };
  await storage.put({ bytes, object, text: 'é😀', lone: '\ud800', null: null, empty: '' });
  await storage.put('header', Uint8Array.of(0xff, 0x00, 0x4a, 0x53, 1, 65));
  bytes.fill(9);
  (await storage.get<Uint8Array>('bytes'))?.fill(8);
  (await storage.get<typeof object>('object'))?.map.get(1n)?.fill(8);
  const copy = await storage.get<typeof object>('object');
  return {
    bytes: [...((await storage.get<Uint8Array>('bytes')) ?? [])],
    header: [...((await storage.get<Uint8Array>('header')) ?? [])],
    object: [copy?.date.getTime(), [...(copy?.map.get(1n) ?? [])], copy?.text],
    others: [...(await storage.get(['text', 'missing', 'null', 'lone', 'empty']))],
    functionError: await captureError(() => storage.put('key', () => 1)),
    undefinedError: await captureError(() => storage.put('key', undefined)),
  };
};

export const listKeys: Scenario = async ({ storage }) => {
  for (const key of ['b/2', '😀', 'a', '\uffff', 'b/1', 'b0', 'b/3', '']) {
    await storage.put(key, 1);
  }
  const list = async (options: DurableObjectListOptions) => [
    ...(await storage.list(options)).keys(),
  ];
  return {
    all: await list({}),
    prefix: await list({ prefix: 'b/' }),
    range: await list({ start: 'b/2', end: 'b0' }),
    after: await list({ startAfter: 'b/1', prefix: 'b/', limit: 1 }),
    reversed: await list({ prefix: 'b/', end: 'b/3', reverse: true }),
    last: await list({ reverse: true, limit: 2 }),
    empty: await list({ start: 'c', end: 'a', reverse: true }),
    synchronous: [...storage.kv.list({ prefix: 'a' })],
    deleted: [
      await storage.delete(['a', 'b0', 'c']),
      await storage.delete('a'),
      storage.kv.delete(''),
    ],
  };
};

export const rollBackTransactions: Scenario = async ({ storage }) => {
  const { sql, kv } = storage;
  const write = (value: string) => {
    kv.put(value, 1);
    sql.exec('INSERT INTO log VALUES (?)', value);
  };
  const writeAndThrow = (value: string) => {
    write(value);
    kv.delete('before');
    throw new Error(value);
  };
  sql.exec('CREATE TABLE log (value TEXT)');
  write('before');
  const errors = [await captureError(() => storage.transactionSync(() => writeAndThrow('sync')))];
  await storage.sync();
  storage.transactionSync(() => {
    void captureError(() => storage.transactionSync(() => writeAndThrow('inner')));
    storage.transactionSync(() => write('nested'));
    write('outer');
  });
  errors.push(
    await captureError(() =>
      storage.transaction(async (transaction) => {
        await transaction.put('early', 1);
        await transaction.setAlarm(Date.now() + 60_000);
        await scheduler.wait(5);
        writeAndThrow('async');
      }),
    ),
  );
  await storage.transaction(async (transaction) => {
    await transaction.put('explicit', 1);
    transaction.rollback();
  });
  const result = await storage.transaction(async (transaction) => {
    await transaction.put('committed', 1);
    return 'result';
  });
  return {
    errors,
    result,
    alarm: await storage.getAlarm(),
    keys: [...(await storage.list()).keys()],
    rows: [...sql.exec('SELECT value FROM log').raw()].flat(),
  };
};

export const writeAfterRollback: Scenario = async ({ storage }) => {
  const { sql, kv } = storage;
  const listValues = () => [...sql.exec('SELECT value FROM log').raw()].flat();
  const write = (value: string) => {
    kv.put(value, 1);
    sql.exec('INSERT INTO log VALUES (?)', value);
  };
  const rollBackAndWrite = (transaction: DurableObjectTransaction, value: string) => {
    write('undone');
    transaction.rollback();
    write(value);
    transaction.rollback();
    return Promise.resolve(listValues());
  };
  sql.exec('CREATE TABLE log (value TEXT)');
  const readRows = await storage.transaction((transaction) => rollBackAndWrite(transaction, 'a'));
  await captureError(() =>
    storage.transaction(async (transaction) => {
      await rollBackAndWrite(transaction, 'b');
      throw new Error('thrown after the rollback');
    }),
  );
  await storage.transaction(async (outer) => {
    await storage.transaction((inner) => rollBackAndWrite(inner, 'nested'));
    await rollBackAndWrite(outer, 'c');
  });
  return { readRows, keys: [...(await storage.list()).keys()], rows: listValues() };
};

export const deleteAll: Scenario = async ({ storage }) => {
  await storage.put('key', 1);
  await storage.setAlarm(Date.now() + 60_000);
  storage.sql.exec('CREATE TABLE old (value)');
  await storage.sync();
  await storage.deleteAll();
  return {
    keyCount: (await storage.list()).size,
    alarm: await storage.getAlarm(),
    tableError: await captureError(() => storage.sql.exec('SELECT * FROM old')),
  };
};

export const ownDecodedMemory: Scenario = async ({ storage }, env) => {
  const value = {
    floats: Float32Array.of(1, 2),
    unaligned: 'odd',
    bytes: Uint8Array.of(1, 2, 3),
    view: new DataView(new ArrayBuffer(5)),
    words: BigInt64Array.of(7n),
  };
  await storage.put({ other: 'text of another key', value });
  const copies = [await storage.get('value'), await createTarget(env).returnValue(value)];
  return (copies as (typeof value)[]).map(({ floats, bytes, view, words }) =>
    [floats, bytes, view, words].map(({ buffer }) => buffer.byteLength),
  );
};

export const refuseHostObjects: Scenario = async ({ storage, id }, env) => {
  class Point {
    readonly x: unknown;

    constructor(x: unknown) {
      this.x = x;
    }
  }
  const errors = [];
  for (const value of [
    new URL('https://example.com/'),
    [new URLSearchParams('a=b')],
    new Map([[1, new Set([id])]]),
    new Point(new TextEncoder()),
    { namespace: env.TARGET },
    storage.sql.exec('SELECT 1'),
  ]) {
    errors.push(await captureError(() => storage.put('key', value)));
  }
  await storage.put('key', new Point(1));
  return { errors, point: await storage.get('key') };
};
