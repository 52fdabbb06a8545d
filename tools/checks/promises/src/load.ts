import type { Client, ClientOptions, Phase } from './client.js';
import { HttpClient } from './http-client.js';
import { Random } from './random.js';
import type { BoardRecord } from './record.js';
import { CROWDED_BOARD_NAME } from './requests.js';
import { SharedIdClient } from './shared-id-client.js';
import { SocketClient } from './socket-client.js';
import { waitUntil } from './wait.js';

const STEP_INTERVAL_MILLIS = 20;
// Clients with the long timeout stay on a paused node, and so would receive its stale answers.
const TIMEOUTS_MILLIS = [2000, 40_000];
// More than the 64 requests in progress that an object never refuses.
const OVERLOAD_HTTP_CLIENT_COUNT = 300;
// Enough for a node to share states and changes between subscribers.
const VIEWER_COUNT = 36;

/** Eight clients for each board. The first board is the busiest, and the last two often go idle. */
export class Load {
  readonly phase: Phase = { isWithinBudget: true };
  private readonly clients: Client[] = [];
  private readonly timer: NodeJS.Timeout;
  private suspendedBoards: BoardRecord[] = [];
  private isStopping = false;

  constructor(
    readonly boards: BoardRecord[],
    private readonly nodeUrls: string[],
    private readonly seed: number,
    private readonly isTypeScript: boolean,
  ) {
    for (const [boardIndex, board] of boards.entries()) {
      for (let index = 0; index < 7; index++) {
        const options = this.createOptions(board, `b${boardIndex}c${index}`, index);
        this.clients.push(
          index < 4 ? new SocketClient(options, index < 3, index < 2) : new HttpClient(options),
        );
      }
      this.clients.push(new SharedIdClient(this.createOptions(board, `b${boardIndex}s`, 0)));
      for (let index = 0; board.name === CROWDED_BOARD_NAME && index < VIEWER_COUNT; index++) {
        const options = this.createOptions(board, `b${boardIndex}v${index}`, index);
        this.clients.push(new SocketClient(options, true, true, true));
      }
    }
    this.timer = setInterval(() => this.runStep(), STEP_INTERVAL_MILLIS);
  }

  /** Runs `action` while one board gets up to 8,000 Sends a second and many more HTTP clients. */
  async runWithOverload(board: BoardRecord, action: () => Promise<void>): Promise<void> {
    const prefix = `b${this.boards.indexOf(board)}o`;
    const extraClients = Array.from(
      { length: OVERLOAD_HTTP_CLIENT_COUNT },
      (_, index) => new HttpClient(this.createOptions(board, prefix + String(index), index)),
    );
    const timer = setInterval(() => {
      for (const client of extraClients) client.runStep(this.phase.overloadedBoard === board);
    }, STEP_INTERVAL_MILLIS);
    this.phase.overloadedBoard = board;
    try {
      await action();
      this.phase.overloadedBoard = undefined;
      await waitUntil('the overloading HTTP clients have no pending request', () =>
        extraClients.every((client) => !client.hasPendingRequests()),
      );
    } finally {
      clearInterval(timer);
    }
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

  private createOptions(board: BoardRecord, name: string, index: number): ClientOptions {
    const { nodeUrls, phase, seed } = this;
    const timeoutMillis = TIMEOUTS_MILLIS[index % 2] ?? 0;
    return {
      name,
      board,
      nodeUrls,
      phase,
      random: new Random(seed, name),
      timeoutMillis,
      excludedHttpId: this.isTypeScript ? '..' : undefined,
    };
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
      const isOverloading = this.phase.overloadedBoard === client.options.board;
      const usualProbability = client.options.board.name === CROWDED_BOARD_NAME ? 0.05 : 0.15;
      const probability = boardIndex === 0 ? 1 : usualProbability;
      client.runStep(isOverloading || (!isIdle && client.options.random.drawBoolean(probability)));
    }
  }
}
