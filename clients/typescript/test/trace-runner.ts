import { vi } from 'vitest';
import { ByteReader } from '../src/bytes.js';
import { decodeText, RejectedError, TenureClient, type TenureError } from '../src/index.js';
import { formatPosition, type Position } from '../src/position.js';
import type { Result } from '../src/write-queue.js';
import { encodeFrame, PONG, readHello, WELCOME, type Field } from './scripted-server.js';

/** In the order of their type codes, from that of Welcome. */
const SERVER_FRAME_NAMES = (
  'Welcome Confirm Reject Retry Answer QueryError State Change Synced Message ' +
  'EphemeralFrom Presence Diverged Pong Close Window'
).split(' ');
/** The index of a keyword is its byte. */
const BOOLEANS = ['false', 'true'];
const OPERATION_NAMES = ['', 'put', 'append', 'delete', 'deleteRange'];
const DIAL_TIMEOUT_MILLIS = 2000;

interface TraceSocket {
  readyState: number;
  onopen?: (() => void) | null;
  onmessage?: ((event: { data: ArrayBuffer }) => void) | null;
  onclose?: ((event: { code: number }) => void) | null;
}
const [CONNECTING, OPEN, CLOSED] = [0, 1, 3];

/** Runs the inputs of one trace of clients/conformance on a `TenureClient`. Needs fake timers. */
export class TraceRunner {
  readonly #client: TenureClient;
  readonly #outputs: string[] = [];
  readonly #clientIds: string[] = [];
  #socket: TraceSocket = { readyState: CLOSED };
  #announcementCount = 0;

  constructor() {
    const createSocket = () => this.#createSocket();
    vi.stubGlobal('WebSocket', function constructSocket() {
      return createSocket();
    });
    this.#client = new TenureClient({ urls: ['ws://127.0.0.1:1'], type: 'board', name: 'a' });
    this.#client.on('diverged', ({ survivingPosition }) =>
      this.#outputs.push(`! diverged ${formatPosition(survivingPosition)}`),
    );
    this.#client.on('status', ({ status, error }) => {
      if (status === 'closed') {
        this.#outputs.push(`! failed ${String(error?.code)}`);
      }
    });
  }

  /** Returns the outputs of a line of input: frames, then results, then events. */
  async runLine(line: string): Promise<string[]> {
    for (const input of line.split(' ; ')) {
      await this.#runInput(input.split(' '));
      await vi.advanceTimersByTimeAsync(0);
    }
    const getRank = (output: string) => '>=!'.indexOf(output.charAt(0));
    return this.#outputs.splice(0).sort((left, right) => getRank(left) - getRank(right));
  }

  closeClient(): void {
    this.#client.close();
  }

  async #runInput([command = '', ...operands]: string[]): Promise<void> {
    const [first = '', second = ''] = operands;
    switch (command) {
      case 'connect':
        return this.#openSocket();
      case 'drop':
        this.#socket.readyState = CLOSED;
        return this.#socket.onclose?.({ code: 1006 });
      case 'wait':
        await vi.advanceTimersByTimeAsync(Number(first));
        return;
      case 'suspend':
        vi.setSystemTime(Date.now() + Number(first));
        return;
      case 'send':
        operands.forEach((text) => this.#recordResult(text, this.#client.send(text)));
        return;
      case 'query':
        this.#recordResult(first, this.#client.query(first));
        return;
      case 'ephemeral':
        this.#client.sendEphemeral(first, second);
        return;
      case '<': {
        const typeCode = WELCOME + findIndex(SERVER_FRAME_NAMES, first);
        this.#deliverFrame(typeCode, operands.slice(1).map(parseField));
        return;
      }
      case 'mirror': {
        const entries = [...this.#client.getMirror(first).entries];
        const texts = entries.map(([key, value]) => ` ${key}=${decodeText(value)}`);
        this.#outputs.push(`= mirror${texts.sort().join('')}`);
        return;
      }
      case 'pings':
        this.#outputs.push(`= pings ${this.#announcementCount}`);
        return;
      default:
        throw new Error(`unknown input: command=${command}`);
    }
  }

  #createSocket(): TraceSocket {
    const socket = {
      OPEN,
      readyState: CONNECTING,
      send: (message: Uint8Array) => {
        for (const reader = new ByteReader(message); reader.hasRemaining();) {
          this.#recordFrame(reader.readByte(), new ByteReader(reader.readBytes()));
        }
      },
      close: () => {
        if (socket.readyState === OPEN) {
          this.#outputs.push('! disconnect');
        }
        socket.readyState = CLOSED;
      },
    };
    this.#socket = socket;
    return socket;
  }

  async #openSocket(): Promise<void> {
    let elapsedMillis = 0;
    do {
      await vi.advanceTimersByTimeAsync(1);
    } while (++elapsedMillis < DIAL_TIMEOUT_MILLIS && this.#socket.readyState !== CONNECTING);
    if (this.#socket.readyState !== CONNECTING) {
      this.#outputs.push('! no dial');
      return;
    }
    if (elapsedMillis > 1) {
      this.#outputs.push(`! dialed after ${elapsedMillis} ms`);
    }
    this.#socket.readyState = OPEN;
    this.#socket.onopen?.();
  }

  #deliverFrame(typeCode: number, fields: Field[], socket = this.#socket): void {
    socket.onmessage?.({ data: encodeFrame(typeCode, ...fields).slice().buffer });
  }

  #recordFrame(typeCode: number, body: ByteReader): void {
    if (typeCode === 1) {
      this.#outputs.push(this.#formatHello(readHello(body)));
    } else if (typeCode === 2) {
      const [number, confirmedThrough] = [body.readVarint(), body.readVarint()];
      this.#outputs.push(`> Send ${number} ${body.readString()} confirmed=${confirmedThrough}`);
    } else if (typeCode === 3) {
      this.#outputs.push(`> Query ${body.readVarint()} ${body.readString()}`);
    } else if (typeCode === 4) {
      this.#outputs.push(`> Ephemeral ${body.readString()} ${body.readString()}`);
    } else if (typeCode === 6) {
      const [id, socket] = [body.readVarint(), this.#socket];
      this.#announcementCount += body.readBoolean() ? 1 : 0;
      void Promise.resolve().then(() => this.#deliverFrame(PONG, [id], socket));
    } else {
      this.#outputs.push(`> unexpected frame: typeCode=${typeCode}`);
    }
  }

  #formatHello(hello: ReturnType<typeof readHello>): string {
    const mirrors = hello.mirrors as [string, Position][];
    return [
      `> Hello ${this.#getAlias(hello.clientId)} last=${formatPosition(hello.lastPosition)}`,
      `confirmed=${hello.confirmedThrough} age=${hello.resendAgeMillis}`,
      ...mirrors.map(([prefix, position]) => `mirror=${prefix}@${formatPosition(position)}`),
      ...(hello.previousClientId ? [`previous=${this.#getAlias(hello.previousClientId)}`] : []),
    ].join(' ');
  }

  #getAlias(clientId: string): string {
    if (!this.#clientIds.includes(clientId)) {
      this.#clientIds.push(clientId);
    }
    return `c${this.#clientIds.indexOf(clientId) + 1}`;
  }

  #recordResult(text: string, answer: Promise<Result>): void {
    void answer
      .then(formatResult, (error: unknown) => formatError(error as TenureError))
      .then((result) => this.#outputs.push(`= ${text} ${result}`));
  }
}

function formatResult(result: Result): string {
  return result.isReplyErased
    ? `erased ${formatPosition(result.position)}`
    : `ok ${formatPosition(result.position)} "${decodeText(result.reply)}"`;
}

function formatError(error: TenureError): string {
  return error instanceof RejectedError
    ? `rejected ${formatPosition(error.position)} ${error.code}`
    : `failed ${error.code} ${error.outcome}`;
}

function parseField(labeledText: string): Field {
  const text = labeledText.replace(/^\w+=/, '');
  if (text.startsWith('"')) {
    return text.slice(1, -1);
  }
  if (/^\d/.test(text)) {
    const [epoch = 0, sequence] = text.split('.').map(Number);
    return sequence === undefined ? epoch : { epoch, sequence };
  }
  return findIndex(BOOLEANS.includes(text) ? BOOLEANS : OPERATION_NAMES, text);
}

function findIndex(keywords: string[], keyword: string): number {
  if (!keywords.includes(keyword)) {
    throw new Error(`unknown keyword: ${keyword}`);
  }
  return keywords.indexOf(keyword);
}
