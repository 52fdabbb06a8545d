import type { Client, ClientOptions } from './client.js';
import { computeDigest } from './digest.js';
import { sendHttpRequest, type HttpResponse } from './http.js';
import { formatPosition, getLastPosition, observePosition } from './record.js';
import { parsePosition, startSession } from './record.js';
import type { Entries, Position, Session } from './record.js';
import { COUNTER_PREFIX, createCounterEntries, createWrite, drawReadKey } from './requests.js';
import { getId, SHAPE_PREFIX, type PendingWrite } from './requests.js';

const METHODS = { put: 'PUT', increment: 'POST', delete: 'DELETE' };

/** Has the same `String.hashCode` in Java as the id `Aa`. */
const REUSED_KEY_ID = 'BB';

/** An hour more than an unknown key's `Idempotency-Time` may differ from the object's time. */
const UNTIMELY_OFFSET_MILLIS = 13 * 3_600_000;

interface Idempotency {
  key: string;
  timeMillis?: number;
  /** The error code that `timeMillis` must cause. */
  expectedCode?: string;
}

interface HttpWrite extends PendingWrite {
  method: string;
  idempotency?: Idempotency;
}

type Result =
  | { kind: 'answered'; position: Position; response: HttpResponse }
  | { kind: 'refused' | 'unknown' | 'diverged' | 'keyReused' };

/** Sends one request at a time, each to a random node and with Tenure-Last-Position. */
export class HttpClient implements Client {
  private session: Session;
  private isBusy = false;
  private resumeAt = 0;
  private unansweredWrite?: HttpWrite;
  private readonly repeatableWrites: HttpWrite[] = [];
  private lastAnsweredSendTime = 0;

  constructor(readonly options: ClientOptions) {
    this.session = startSession(options.board, options.name);
  }

  runStep(mayStartRequest: boolean): void {
    if (this.isBusy || performance.now() < this.resumeAt) return;
    if (!mayStartRequest && !this.unansweredWrite) return;
    this.isBusy = true;
    void this.sendNextRequest()
      .catch((error: unknown) => {
        this.options.board.protocolErrors.push(`${this.session.name}: ${String(error)}`);
      })
      .finally(() => (this.isBusy = false));
  }

  getLastAnsweredSendTime(): number {
    return this.lastAnsweredSendTime;
  }

  hasPendingRequests(): boolean {
    return this.isBusy || this.unansweredWrite !== undefined;
  }

  closeConnection(): void {
    this.unansweredWrite = undefined;
  }

  /** Reads all shapes, and returns whether a node answered. */
  readShapes(): Promise<boolean> {
    return this.sendRead({ prefix: SHAPE_PREFIX }, '/shapes', ({ body }) =>
      Object.entries(JSON.parse(body.toString()) as Record<string, string>).map(([id, base64]) => [
        SHAPE_PREFIX + id,
        computeDigest(Buffer.from(base64, 'base64')),
      ]),
    );
  }

  /** Repeats each keyed write that was first sent in the period, whatever became of it. */
  async repeatWrites(start: number, end: number): Promise<void> {
    for (const pending of this.repeatableWrites) {
      if (pending.write.sentAt >= start && pending.write.sentAt <= end) {
        await this.sendWrite(pending);
      }
    }
  }

  private async sendNextRequest(): Promise<void> {
    const { phase, random } = this.options;
    if (this.unansweredWrite) await this.sendWrite(this.unansweredWrite);
    else if (random.drawBoolean(0.01)) await this.sendUntimelyPut();
    else if (random.drawBoolean(0.5)) await this.sendWrite(this.createHttpWrite());
    else if (random.drawBoolean(0.2) && this.repeatableWrites.length > 0) {
      const pending = random.drawItem(this.repeatableWrites);
      const isKeyStored = phase.isWithinBudget && pending.write.answers.length > 0;
      if (isKeyStored && random.drawBoolean(0.2)) await this.reuseKey(pending);
      else await this.sendWrite(pending);
    } else if (random.drawBoolean(0.05)) await this.readShapes();
    else await this.readKey(drawReadKey(random, this.options.excludedHttpId));
  }

  private createHttpWrite(): HttpWrite {
    const { board, random } = this.options;
    const kind = random.drawItem(['put', 'put', 'increment', 'increment', 'delete'] as const);
    const pending: HttpWrite = {
      ...createWrite(board, this.session, kind, random, this.options.excludedHttpId),
      method: METHODS[kind],
    };
    pending.write.isOrdered = false;
    // Without a key, a delete of an absent shape would have no position of its own.
    if (kind === 'delete' || random.drawBoolean(0.75)) {
      const timeMillis = random.drawBoolean(0.5) ? Date.now() : undefined;
      pending.idempotency = { key: pending.write.id, timeMillis };
      this.repeatableWrites.push(pending);
    }
    return pending;
  }

  private async sendWrite(pending: HttpWrite): Promise<void> {
    const { write, body, method, idempotency } = pending;
    const result = await this.sendRequest(method, getPath(write.key), body, idempotency);
    if (result.kind === 'keyReused') throw new Error(`a repeat of ${write.id} was refused`);
    if (result.kind === 'answered' || result.kind === 'unknown') write.mayBeApplied = true;
    this.unansweredWrite = result.kind === 'unknown' && idempotency ? pending : undefined;
    if (result.kind !== 'answered') return;
    write.answers.push({
      receivedAt: performance.now(),
      position: result.position,
      isRejected: result.response.status >= 300,
      reply: computeDigest(result.response.body),
    });
    this.lastAnsweredSendTime = Math.max(this.lastAnsweredSendTime, write.sentAt);
  }

  /** Sends a new key with a time that must be refused. No write explains it, were it applied. */
  private async sendUntimelyPut(): Promise<void> {
    const { board, random } = this.options;
    const { write, body } = createWrite(board, this.session, 'put', random);
    const idempotency = random.drawItem([
      { timeMillis: Date.now() - UNTIMELY_OFFSET_MILLIS, expectedCode: 'deduplication_expired' },
      { timeMillis: Date.now() + UNTIMELY_OFFSET_MILLIS, expectedCode: 'bad_request' },
    ]);
    const path = getPath(write.key);
    const result = await this.sendRequest('PUT', path, body, { key: write.id, ...idempotency });
    if (result.kind === 'answered') {
      throw new Error(
        `${write.id} with Idempotency-Time ${idempotency.timeMillis} was not refused`,
      );
    }
  }

  /** Sends a stored key with another path, query or body. No write explains it, were it applied. */
  private async reuseKey({ method, body, write, idempotency }: HttpWrite): Promise<void> {
    const originalPath = getPath(write.key);
    const [path, otherBody] = this.options.random.drawItem<[string, Buffer]>([
      [originalPath.replace(/[^/]*$/, REUSED_KEY_ID), body],
      [`${originalPath}?other`, body],
      [originalPath, body.length > 0 ? Buffer.from(body).reverse() : Buffer.of(0)],
    ]);
    const result = await this.sendRequest(method, path, otherBody, idempotency);
    if (result.kind === 'answered') {
      throw new Error(`${method} ${path} with the key of ${write.id} was not refused`);
    }
  }

  private readKey(key: string): Promise<boolean> {
    return this.sendRead({ key }, getPath(key), ({ status, body }) => {
      if (key.startsWith(COUNTER_PREFIX)) return createCounterEntries(key, body);
      return status === 404 ? [] : [[key, computeDigest(body)]];
    });
  }

  private async sendRead(
    scope: { key: string } | { prefix: string },
    path: string,
    parseEntries: (response: HttpResponse) => Entries,
  ): Promise<boolean> {
    const sentAt = performance.now();
    const result = await this.sendRequest('GET', path);
    if (result.kind !== 'answered') return false;
    this.options.board.reads.push({
      session: this.session.name,
      scope,
      position: result.position,
      sentAt,
      receivedAt: performance.now(),
      entries: parseEntries(result.response),
    });
    return true;
  }

  private async sendRequest(
    method: string,
    path: string,
    body?: Buffer,
    idempotency?: Idempotency,
  ): Promise<Result> {
    const { board, name, nodeUrls, random, timeoutMillis } = this.options;
    const response = await sendHttpRequest(random.drawItem(nodeUrls), {
      method,
      path: `/objects/board/${encodeURIComponent(board.name)}${path}`,
      headers: {
        'Tenure-Last-Position': formatPosition(getLastPosition(this.session)),
        // Node does not set it for a DELETE.
        ...(body && { 'Content-Length': String(body.length) }),
        ...(idempotency && { 'Idempotency-Key': idempotency.key }),
        ...(idempotency?.timeMillis && { 'Idempotency-Time': String(idempotency.timeMillis) }),
      },
      body,
      timeoutMillis,
    });
    if (response && response.headers['content-type'] !== 'application/problem+json') {
      const position = parsePosition(String(response.headers['tenure-position']));
      if (!response.headers['tenure-owner']) throw new Error(`${path} has no Tenure-Owner`);
      if (response.headers['cache-control'] !== 'no-store') throw new Error(`${path} is cacheable`);
      observePosition(this.session, position);
      return { kind: 'answered', position, response };
    }
    this.resumeAt = performance.now() + 100;
    if (!response) return { kind: 'unknown' };
    const problem = JSON.parse(response.body.toString()) as Record<string, string | undefined>;
    if (problem.code === 'history_diverged') {
      this.session.survivingPosition = parsePosition(problem.survivingPosition ?? '');
      this.session = startSession(board, name);
    } else if (problem.code === 'idempotency_key_reused' && idempotency) {
      board.refusalCounts.keyReused++;
      return { kind: 'keyReused' };
    } else if (idempotency?.expectedCode && problem.code === idempotency.expectedCode) {
      board.refusalCounts.untimely++;
    } else if (!response.headers['retry-after'] || problem.code === 'internal_error') {
      board.protocolErrors.push(`${method} ${path} is answered with ${response.body.toString()}`);
    }
    if (problem.code === 'overloaded') board.refusalCounts.overloaded++;
    if (problem.outcome === 'refused') return { kind: 'refused' };
    return { kind: problem.code === 'history_diverged' ? 'diverged' : 'unknown' };
  }
}

function getPath(key: string): string {
  const collection = key.startsWith(COUNTER_PREFIX) ? 'counters' : 'shapes';
  return `/${collection}/${encodeURIComponent(getId(key))}`;
}
