/** The board as a Rivet actor. It confirms a write by sending its shape id back. */
import { createRequire } from 'node:module';

/** What is used of the SDK, declared here so that linting does not need the peers installed. */
interface RivetSdk {
  actor(definition: object): unknown;
  setup(options: { use: object }): { start(): void };
}

interface Database {
  execute(sql: string, ...parameters: string[]): Promise<unknown>;
}

interface BoardSocket {
  addEventListener(type: 'message', listener: (event: { data: string }) => void): void;
  send(message: string): void;
  close(): void;
}

/** With one INSERT for each write, the busiest boards' queues overflow at 2,500 writes/s. */
const MAX_BATCH_SIZE = 400;

const require = createRequire(import.meta.url);
const rivet = require('rivetkit') as RivetSdk;
const storage = require('rivetkit/db') as { db(options: object): unknown };

function serveSocket({ db: database }: { db: Database }, socket: BoardSocket): void {
  const waitingMessages: string[] = [];
  let isInserting = false;

  async function insertWaitingShapes(): Promise<void> {
    isInserting = true;
    while (waitingMessages.length > 0) {
      const shapes = waitingMessages.splice(0, MAX_BATCH_SIZE).map((text) => text.split(' '));
      await database.execute(
        `INSERT INTO shapes VALUES ${shapes.map(() => '(?, ?)').join()}`,
        ...shapes.flat(),
      );
      shapes.forEach(([shapeId = '']) => socket.send(shapeId));
    }
    isInserting = false;
  }

  socket.addEventListener('message', ({ data }) => {
    waitingMessages.push(data);
    if (!isInserting) {
      insertWaitingShapes().catch((error: unknown) => {
        console.error(error);
        socket.close();
      });
    }
  });
}

const board = rivet.actor({
  options: { noSleep: true },
  db: storage.db({
    onMigrate: (database: Database) =>
      database.execute('CREATE TABLE IF NOT EXISTS shapes (id TEXT, value TEXT)'),
  }),
  onWebSocket: serveSocket,
  actions: {},
});
rivet.setup({ use: { board } }).start();
