import { captureError, createTarget, type Scenario } from './environment.js';

export const convertSqlValues: Scenario = ({ storage: { sql } }) => {
  const values = [1, 1.5, 'é\0😀', '', null, undefined, true, Uint8Array.of(1), new ArrayBuffer(0)];
  return values.map((value) => {
    const row = sql.exec('SELECT typeof(?1) AS type, ?1 AS value', value).one();
    return [
      row.type,
      row.value instanceof ArrayBuffer ? [...new Uint8Array(row.value)] : row.value,
    ];
  });
};

export const readCursors: Scenario = async ({ storage: { sql } }) => {
  const { rowsWritten } = sql.exec(
    'CREATE TABLE t (a INTEGER PRIMARY KEY, b TEXT); INSERT INTO t VALUES (1, ?), (2, ?), (3, ?);',
    ...['x', 'y', 'z'],
  );
  const cursor = sql.exec('SELECT * FROM t');
  const parts = [
    cursor.columnNames,
    cursor.next().value,
    cursor.raw().next().value,
    cursor.toArray(),
  ];
  sql.exec('ALTER TABLE t ADD COLUMN c DEFAULT 7');
  return {
    hasWritten: rowsWritten >= 3,
    hasSize: sql.databaseSize > 0,
    parts: parts as unknown,
    altered: sql.exec('SELECT * FROM t').next().value,
    noRow: await captureError(() => sql.exec('SELECT * FROM t WHERE 0').one()),
    manyRows: await captureError(() => sql.exec('SELECT * FROM t').one()),
  };
};

export const refuseSql: Scenario = async ({ storage: { sql } }) => {
  sql.exec('CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1)');
  sql.exec('CREATE TABLE child (id REFERENCES parent)');
  const errors = [];
  for (const statement of [
    'SELEC 1',
    'SELECT ?',
    'INSERT INTO parent VALUES (2), (1)',
    'INSERT INTO child VALUES (5)',
    'BEGIN',
    'SAVEPOINT a',
    "ATTACH ':memory:' AS other",
    'PRAGMA journal_mode = OFF',
    'CREATE TEMP TABLE scratch (a)',
    'VACUUM',
    'SELECT * FROM sqlite_dbpage',
    'CREATE VIRTUAL TABLE pages USING sqlite_dbpage',
  ]) {
    errors.push(await captureError(() => sql.exec(statement)));
  }
  return { errors, rows: sql.exec('SELECT * FROM parent').toArray() };
};

/** A new instance reads the database that the first one committed, piece by piece. */
export const reloadDatabase: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  await target.runSql('CREATE TABLE dropped (a); INSERT INTO dropped VALUES (zeroblob(90000))');
  await target.deleteAll();
  await target.runSql(`
    CREATE TABLE notes (id INTEGER PRIMARY KEY, author TEXT, body TEXT);
    CREATE INDEX by_author ON notes (author);
    CREATE VIRTUAL TABLE search USING fts5 (body);
    CREATE TRIGGER indexing AFTER INSERT ON notes BEGIN
      INSERT INTO search (rowid, body) VALUES (new.id, new.body);
    END`);
  for (let round = 0; round < 20; round++) {
    await target.runSql(`
      WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 49)
      INSERT INTO notes (author, body)
        SELECT 'author' || (i % 10), 'round${round} word' || i || ' ' || hex(randomblob(i * 60)) FROM n;
      DELETE FROM notes WHERE author = 'author3';
      UPDATE notes SET body = substr(body, 1, 40) WHERE id % 7 = ${round % 7}`);
  }
  const contentQuery = 'SELECT id, author, substr(body, -30), length(body) FROM notes';
  const [content, instanceId] = [await target.runSql(contentQuery), await target.instanceId];
  await captureError(() => target.writeAndAbort());

  const reloaded = env.TARGET.get(target.id);
  return {
    isNewInstance: (await reloaded.instanceId) !== instanceId,
    isEqual: (await reloaded.runSql(contentQuery)) === content,
    check: await reloaded.runSql('PRAGMA quick_check'),
    indexed: await reloaded.runSql(
      "SELECT count(*) FROM notes INDEXED BY by_author WHERE author = 'author4'",
    ),
    found: await reloaded.runSql(
      "SELECT count(*) FROM search WHERE search MATCH 'round7 AND word1*'",
    ),
    dropped: await captureError(() => reloaded.runSql('SELECT * FROM dropped')),
  };
};

export const rollBackStatistics: Scenario = async ({ storage }) => {
  const { sql } = storage;
  sql.exec('CREATE TABLE t (a UNIQUE); INSERT INTO t VALUES (1), (2)');
  await storage.sync();
  const error = await captureError(() =>
    storage.transactionSync(() => {
      sql.exec('PRAGMA optimize = 0x10002');
      throw new Error('rolled back');
    }),
  );
  return [error, sql.exec("SELECT name FROM sqlite_master WHERE name = 'sqlite_stat1'").toArray()];
};

export const violateDeferredConstraint: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  await target.runSql(`
    CREATE TABLE parent (id INTEGER PRIMARY KEY);
    CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`);
  const error = await captureError(() =>
    target.runSql('INSERT INTO parent VALUES (1); INSERT INTO child VALUES (2)'),
  );
  const parents = await env.TARGET.get(target.id).runSql('SELECT * FROM parent');
  return { hasFailed: error !== 'no error', parents };
};

export const limitRecursion: Scenario = ({ storage: { sql } }) =>
  Promise.all(
    [
      `SELECT 'a' LIKE '${'%'.repeat(50)}'`,
      `SELECT 'a' LIKE '${'%'.repeat(51)}'`,
      `SELECT 1${' + 1'.repeat(100)}`,
      `SELECT 1${' UNION SELECT 1'.repeat(500)}`,
    ].map((statement) => captureError(() => sql.exec(statement).toArray())),
  );

/** `foreign_keys` changes only before the first write, and outside `transactionSync`. */
export const switchForeignKeys: Scenario = async ({ storage }) => {
  const { sql } = storage;
  const states: unknown[] = [];
  const recordState = async () => {
    await storage.sync();
    states.push(sql.exec('PRAGMA foreign_keys').one().foreign_keys);
  };
  storage.transactionSync(() => {
    sql.exec('PRAGMA foreign_keys = OFF');
    sql.exec(
      'CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES parent)',
    );
    sql.exec('PRAGMA foreign_keys = ON');
  });
  await recordState();
  storage.kv.put('key', 1);
  sql.exec('PRAGMA foreign_keys = OFF');
  await recordState();
  sql.exec('CREATE TABLE IF NOT EXISTS parent (id); PRAGMA foreign_keys = OFF');
  await recordState();
  storage.transactionSync(() => undefined);
  sql.exec('PRAGMA foreign_keys = OFF');
  await recordState();
  for (const value of ['OFF', 'ON', 'OFF', 'ON']) {
    sql.exec('SELECT * FROM parent').toArray();
    sql.exec(`PRAGMA foreign_keys = ${value}`);
    await recordState();
  }
  storage.transactionSync(() => {
    sql.exec('PRAGMA defer_foreign_keys = ON');
    sql.exec('SELECT * FROM parent').toArray();
    sql.exec('INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1)');
  });
  return states;
};

export const quoteStrings: Scenario = ({ storage: { sql } }) =>
  sql.exec('CREATE TABLE t (a DEFAULT "x" CHECK (a != "y")); SELECT "text" AS value').one();

export const dropLargeTable: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  await target.runSql('CREATE TABLE large (a); CREATE TABLE kept (a); INSERT INTO kept VALUES (1)');
  for (let megabyteCount = 0; megabyteCount < 16; megabyteCount++) {
    await target.runSql('INSERT INTO large VALUES (randomblob(1000000))');
  }
  await target.runSql('DROP TABLE large');
  await captureError(() => target.writeAndAbort());
  return env.TARGET.get(target.id).runSql('SELECT * FROM kept, pragma_quick_check');
};

export const limitChangedRows: Scenario = ({ storage: { sql } }) => {
  sql.exec(
    `CREATE TABLE "order" (id, "limit"); INSERT INTO "order" SELECT value, 'where' FROM json_each('[5, 4, 3, 2, 1]')`,
  );
  const deleted = sql
    .exec('DELETE FROM "order" WHERE id > ? RETURNING id ORDER BY id LIMIT ? -- one', 1, 1)
    .toArray();
  sql.exec(`WITH ids AS (SELECT 4 LIMIT 1)
    UPDATE OR IGNORE "order" AS o SET "limit" = '; limit' /* where */ WHERE o.id NOT IN ids
    order by o.id DESC limit 1 offset 1; DELETE FROM main."order" LIMIT 1;`);
  sql
    .exec(
      `INSERT INTO "order" (rowid) VALUES (0);
    WITH "order" AS (SELECT 1) DELETE FROM "order" RETURNING '$' LIMIT 1`,
    )
    .toArray();
  return { deleted, rows: [...sql.exec('SELECT * FROM "order"').raw()] };
};
