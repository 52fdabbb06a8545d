import type { Client } from './client.js';
import { HttpClient } from './http-client.js';
import { Random } from './random.js';
import type { BoardRecord } from './record.js';
import { SocketClient } from './socket-client.js';
import { waitUntil } from './wait.js';

const STEP_INTERVAL_MILLIS = 20;
// Clients with the long timeout stay on a paused node, and so would receive its stale answers.
const TIMEOUTS_MILLIS = [2000, 40_000];

/** Seven clients for each board. The first board is the busiest, and the last two often go idle. */
export class Load {
  private readonly clients: Client[] = [];
  private readonly timer: NodeJS.Timeout;
  private suspendedBoards: BoardRecord[] = [];
  private isStopping = false;

  constructor(
    private readonly boards: BoardRecord[],
    nodeUrls: string[],
    seed: number,
  ) {
    for (const [boardIndex, board] of boards.entries()) {
      for (let index = 0; index < 7; index++) {
        const name = `b${boardIndex}c${index}`;
        const timeoutMillis = TIMEOUTS_MILLIS[index % 2] ?? 0;
        const options = { name, board, nodeUrls, random: new Random(seed, name), timeoutMillis };
        this.clients.push(
          index < 4 ? new SocketClient(options, index < 3) : new HttpClient(options),
        );
      }
    }
    this.timer = setInterval(() => this.runStep(), STEP_INTERVAL_MILLIS);
  }

  /** Stops all traffic of half of the boards, resends included, until `resumeBoards`. */
  suspendBoards(): void {
    this.suspendedBoards = this.boards.filter((_, index) => index % 2 === 1);
    for (const client of this.clients) {
      if (client instanceof SocketClient && this.isSuspended(client)) client.closeConnection();
    }
  }

  resumeBoards(): void {
    this.suspendedBoards = [];
  }

  async waitForProgress(): Promise<void> {
    const start = performance.now();
    await this.waitForClients(
      'has a new write answered',
      (client) => this.isSuspended(client) || client.getLastAnsweredSendTime() > start,
    );
  }

  /** Lets all requests end, and then repeats the keyed HTTP writes of the period. */
  async finishRequests(period?: { start: number; end: number }): Promise<void> {
    this.isStopping = true;
    await this.waitForClients('has no pending request', (client) => !client.hasPendingRequests());
    this.stopClients();
    if (!period) return;
    const httpClients = this.clients.filter((client) => client instanceof HttpClient);
    await Promise.all(httpClients.map((client) => client.repeatWrites(period.start, period.end)));
  }

  async readAllBoards(): Promise<void> {
    const httpClients = this.clients.filter((client) => client instanceof HttpClient);
    await Promise.all(
      httpClients.map((client) =>
        waitUntil(`${client.options.name} reads its board`, () => client.readShapes()),
      ),
    );
  }

  stopClients(): void {
    clearInterval(this.timer);
    for (const client of this.clients) client.closeConnection();
  }

  private async waitForClients(
    description: string,
    isSatisfied: (client: Client) => boolean,
  ): Promise<void> {
    await Promise.all(
      this.clients.map((client) =>
        waitUntil(`${client.options.name} ${description}`, () => isSatisfied(client)),
      ),
    );
  }

  private isSuspended(client: Client): boolean {
    return this.suspendedBoards.includes(client.options.board);
  }

  private runStep(): void {
    const isIdlePhase = performance.now() % 8000 > 4500;
    for (const client of this.clients) {
      if (this.isSuspended(client)) continue;
      const boardIndex = this.boards.indexOf(client.options.board);
      const isIdle = this.isStopping || (isIdlePhase && boardIndex >= this.boards.length - 2);
      client.runStep(!isIdle && client.options.random.drawBoolean(boardIndex === 0 ? 1 : 0.15));
    }
  }
}
