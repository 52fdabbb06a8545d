import { randomUUID } from 'node:crypto';
import WebSocket from 'ws';
import type { Client, ClientOptions } from './client.js';
import { computeDigest } from './digest.js';
import { CLIENT_FRAME, encodeBoardPayload, encodeFrame, FrameReader } from './frames.js';
import { OPERATION_CODES, SERVER_FRAME } from './frames.js';
import { Mirrors } from './mirrors.js';
import { getLastPosition, observePosition, startSession } from './record.js';
import type { Entries, Position, Replacement, Session } from './record.js';
import { ReplacedSocket } from './replaced-socket.js';
import {
  COUNTER_PREFIX,
  createCounterEntries,
  createWrite,
  MOVABLE_BOARD_NAMES,
} from './requests.js';
import { drawReadKey, drawWriteKind, getId, type PendingWrite } from './requests.js';

const MAX_PENDING_COUNT = 200;
const MAX_WINDOW_SIZE = 4096;
const OVERLOAD_BURST_COUNT = 25;
const PING_INTERVAL_MILLIS = 500;

interface Connection {
  socket: WebSocket;
  nodeUrl: string;
  createdAt: number;
  lastInputAt: number;
  lastPingAt: number;
  connectionId?: number;
  ownerName?: string;
  /** True until a standby socket has sent Activate. */
  isStandby: boolean;
  replacedSocket?: ReplacedSocket;
  /** The connection id of each present client, by the `clientId` that it announces. */
  presentIds: Map<string, number>;
  nextNumber: number;
  windowSize: number;
  /** An earlier socket or owner may have run the Sends up to this number, whatever a Retry says. */
  inheritedThrough: number;
  /** When the socket will be cut. Until then answers are recorded, but treated as lost. */
  disconnectAt?: number;
}

/**
 * A tenure.v1 client. It drops answers and sockets on purpose, so that applied writes are resent,
 * and opens new sockets beside open ones.
 * Unless it `obeysWindow`, it sends beyond the announced window, and so provokes Retry frames.
 */
export class SocketClient implements Client {
  private clientId = randomUUID();
  private session: Session;
  private mirrors: Mirrors;
  private confirmedThrough = 0;
  /** The Sends from number `confirmedThrough + 1` on. */
  private pendingWrites: PendingWrite[] = [];
  private readonly pendingQueries = new Map<number, { key: string; sentAt: number }>();
  private nextQueryId = 1;
  private connection?: Connection;
  private replacedSockets: ReplacedSocket[] = [];
  private resumeAt = 0;
  private lastAnsweredSendTime = 0;

  constructor(
    readonly options: ClientOptions,
    private readonly isSubscribed: boolean,
    private readonly obeysWindow: boolean,
    private readonly isViewer = false,
  ) {
    this.session = startSession(options.board, options.name);
    this.mirrors = new Mirrors(options.board, this.session);
  }

  runStep(mayStartRequest: boolean): void {
    const { board, phase, random, timeoutMillis } = this.options;
    const now = performance.now();
    const connection = this.connection;
    if (!connection) {
      if (now >= this.resumeAt) this.openConnection(this.options.nodeUrls);
      return;
    }
    if (now > (connection.disconnectAt ?? connection.lastInputAt + timeoutMillis)) {
      this.closeConnection();
      return;
    }
    if (connection.socket.readyState !== WebSocket.OPEN || connection.isStandby) return;
    if (now > Math.max(connection.lastInputAt, connection.lastPingAt) + PING_INTERVAL_MILLIS) {
      connection.lastPingAt = now;
      connection.socket.send(encodeFrame(CLIENT_FRAME.ping, [1]));
    }
    if (mayStartRequest && !this.isViewer) {
      const isOverloading = phase.overloadedBoard === board;
      const usualCount = isOverloading ? OVERLOAD_BURST_COUNT : 1;
      const burstCount = usualCount * (random.drawBoolean(0.02) ? 30 : 1);
      const maxPendingCount = isOverloading ? MAX_WINDOW_SIZE : MAX_PENDING_COUNT;
      const writeCount = Math.min(burstCount, maxPendingCount - this.pendingWrites.length);
      for (let index = 0; index < writeCount; index++) {
        this.pendingWrites.push(createWrite(board, this.session, drawWriteKind(random), random));
      }
      if (random.drawBoolean(0.4) && this.pendingQueries.size < MAX_PENDING_COUNT) {
        this.pendingQueries.set(this.nextQueryId, { key: drawReadKey(random), sentAt: now });
        this.sendQuery(this.nextQueryId++);
      }
    }
    if (mayStartRequest && random.drawBoolean(0.003)) {
      connection.disconnectAt ??= now + random.drawInteger(400);
    }
    if (now >= this.resumeAt) this.sendWrites(connection);
    if (mayStartRequest && !this.isViewer && random.drawBoolean(0.01)) {
      this.replaceConnection(connection);
    }
  }

  getLastAnsweredSendTime(): number {
    return this.isViewer ? Infinity : this.lastAnsweredSendTime;
  }

  hasPendingRequests(): boolean {
    const isReplacing = this.replacedSockets.some((socket) => socket.isOpen());
    return isReplacing || this.pendingWrites.length + this.pendingQueries.size > 0;
  }

  closeConnection(): void {
    this.connection?.socket.terminate();
    this.connection?.replacedSocket?.handleNewSocketClose();
    this.connection = undefined;
    this.mirrors.suspendAll();
    this.resumeAt = performance.now() + this.options.random.drawInteger(400);
  }

  private replaceConnection(connection: Connection, moveTicket?: number): void {
    const { socket, nodeUrl, connectionId, disconnectAt } = connection;
    const { nodeUrls, phase, random } = this.options;
    if (connectionId === undefined || disconnectAt !== undefined || !phase.isWithinBudget) return;
    const isMove = moveTicket !== undefined;
    const replacement: Replacement = {
      session: this.session.name,
      moveTicket,
      mode: isMove ? 'move' : random.drawItem(['hello', 'standby', 'move'] as const),
      oldConnectionId: connectionId,
    };
    this.options.board.replacements.push(replacement);
    const replacedSocket = new ReplacedSocket(socket, replacement);
    this.replacedSockets = [...this.replacedSockets.filter((old) => old.isOpen()), replacedSocket];
    this.mirrors.suspendAll();
    this.openConnection(
      nodeUrls.filter((url) => !isMove || url !== nodeUrl),
      replacedSocket,
    );
  }

  private openConnection(nodeUrls: string[], replacedSocket?: ReplacedSocket): void {
    const { board, random } = this.options;
    const query = `?displayName=${this.clientId}&subscribe=${String(this.isSubscribed)}`;
    const path = `/objects/board/${encodeURIComponent(board.name)}${query}`;
    const nodeUrl = random.drawItem(nodeUrls);
    const offers = replacedSocket?.replacement.moveTicket === undefined ? [] : ['tenure.move'];
    const socket = new WebSocket(nodeUrl + path, ['tenure.v1', ...offers]);
    const now = performance.now();
    const connection: Connection = {
      socket,
      nodeUrl,
      isStandby: replacedSocket !== undefined && replacedSocket.replacement.mode !== 'hello',
      replacedSocket,
      presentIds: new Map(),
      createdAt: now,
      lastInputAt: now,
      lastPingAt: now,
      nextNumber: this.confirmedThrough + 1,
      windowSize: MAX_WINDOW_SIZE,
      inheritedThrough: this.getLastUncertainNumber(),
    };
    this.connection = connection;
    const handleClose = () => {
      if (this.connection === connection) this.handleSocketLoss(connection);
    };
    socket.on('error', handleClose).on('close', handleClose);
    socket.on('open', () => this.sendHello(connection));
    socket.on('message', (message: Buffer) => this.handleMessage(connection, message));
  }

  private handleSocketLoss(
    { connectionId, nodeUrl, disconnectAt }: Connection,
    code?: string,
  ): void {
    if (connectionId !== undefined && disconnectAt === undefined) {
      const session = this.session.name;
      this.options.board.socketLosses.push({ session, nodeUrl, code, time: performance.now() });
    }
    this.closeConnection();
  }

  private getLastUncertainNumber(): number {
    const lastIndex = this.pendingWrites.findLastIndex(({ write }) => write.mayBeApplied);
    return this.confirmedThrough + lastIndex + 1;
  }

  private sendHello({ socket, isStandby, replacedSocket }: Connection): void {
    const oldest = this.pendingWrites[0]?.write;
    const resendAgeMillis = oldest?.mayBeApplied ? Math.ceil(performance.now() - oldest.sentAt) : 0;
    const mirrors = this.mirrors.listPositions();
    socket.send(
      encodeFrame(CLIENT_FRAME.hello, [
        this.clientId,
        '',
        getLastPosition(this.session),
        this.confirmedThrough,
        resendAgeMillis,
        mirrors.length,
        ...mirrors.flat(),
        '',
        Number(isStandby),
        Number(MOVABLE_BOARD_NAMES.includes(this.options.board.name)),
        replacedSocket?.replacement.moveTicket ?? 0,
      ]),
    );
    if (!isStandby) this.resendQueries();
  }

  private activateStandby(connection: Connection): void {
    const replacement = connection.replacedSocket?.replacement;
    if (!replacement || replacement.mode === 'hello') throw new Error('Ready without isStandby');
    if (!connection.isStandby) return;
    connection.isStandby = false;
    const connectionId = replacement.mode === 'move' ? replacement.oldConnectionId : 0;
    connection.socket.send(encodeFrame(CLIENT_FRAME.activate, [connectionId]));
    this.resendQueries();
  }

  private resendQueries(): void {
    for (const id of this.pendingQueries.keys()) this.sendQuery(id);
  }

  private sendWrites(connection: Connection): void {
    const firstIndex = Math.max(0, connection.nextNumber - this.confirmedThrough - 1);
    connection.nextNumber = this.confirmedThrough + firstIndex + 1;
    const windowSize = this.obeysWindow ? connection.windowSize : MAX_WINDOW_SIZE;
    for (const { write, body } of this.pendingWrites.slice(firstIndex, windowSize)) {
      const payload = encodeBoardPayload(OPERATION_CODES[write.kind], getId(write.key), body);
      if (!write.mayBeApplied) write.sentAt = performance.now();
      write.mayBeApplied = true;
      connection.socket.send(
        encodeFrame(CLIENT_FRAME.send, [connection.nextNumber++, this.confirmedThrough, payload]),
      );
    }
  }

  private sendQuery(id: number): void {
    const key = this.pendingQueries.get(id)?.key;
    if (key === undefined) return;
    const payload = encodeBoardPayload(key.startsWith(COUNTER_PREFIX) ? 6 : 5, getId(key));
    this.connection?.socket.send(encodeFrame(CLIENT_FRAME.query, [id, payload]));
  }

  private handleMessage(connection: Connection, message: Buffer): void {
    connection.lastInputAt = performance.now();
    const reader = new FrameReader(message);
    try {
      while (this.connection === connection && reader.hasRemaining()) {
        const type = reader.readByte();
        const body = new FrameReader(reader.readBytes());
        if (type === SERVER_FRAME.confirm || type === SERVER_FRAME.reject) {
          this.handleWriteAnswer(connection, type === SERVER_FRAME.reject, body);
        } else if (connection.disconnectAt === undefined) {
          this.handleFrame(connection, type, body);
        }
      }
    } catch (error) {
      const time = Math.round(performance.now());
      this.options.board.protocolErrors.push(`${this.session.name} at ${time}: ${String(error)}`);
      this.closeConnection();
    }
  }

  private handleWriteAnswer(connection: Connection, isRejected: boolean, body: FrameReader): void {
    const number = body.readVarint();
    if (number <= this.confirmedThrough) return;
    const write = this.pendingWrites[number - this.confirmedThrough - 1]?.write;
    if (!write) throw new Error(`answer for number ${number}, which was never sent`);
    if (!write.mayBeApplied) throw new Error(`answer for number ${number}, which Retry refused`);
    const isDropped = connection.disconnectAt !== undefined;
    const position = body.readPosition();
    write.answers.push({
      receivedAt: performance.now(),
      position,
      isRejected,
      reply: computeDigest(body.readBytes()),
      liveMirrorSequence: isDropped ? undefined : this.mirrors.getLiveSequence(write.key),
    });
    if (isDropped) return;
    if (number !== this.confirmedThrough + 1) {
      throw new Error(`answer for number ${number} follows ${this.confirmedThrough}`);
    }
    observePosition(this.session, position);
    this.confirmedThrough = number;
    this.pendingWrites.shift();
    this.lastAnsweredSendTime = write.sentAt;
  }

  private handleFrame(connection: Connection, type: number, body: FrameReader): void {
    switch (type) {
      case SERVER_FRAME.welcome:
        this.handleWelcome(connection, body);
        break;
      case SERVER_FRAME.ready:
        this.activateStandby(connection);
        break;
      case SERVER_FRAME.move:
        this.replaceConnection(connection, body.readVarint());
        break;
      case SERVER_FRAME.presence:
        this.handlePresence(connection, body);
        break;
      case SERVER_FRAME.retry:
        this.handleRetry(connection, body.readVarint(), body.readVarint());
        break;
      case SERVER_FRAME.window:
        connection.windowSize = body.readVarint();
        if (connection.windowSize < 1 || connection.windowSize > MAX_WINDOW_SIZE) {
          throw new Error(`Window has size ${connection.windowSize}`);
        }
        this.options.board.refusalCounts.window++;
        break;
      case SERVER_FRAME.answer:
        this.handleQueryAnswer(body.readVarint(), this.readPosition(body), body.readBytes());
        break;
      case SERVER_FRAME.state: {
        const prefix = body.readString();
        const position = this.readPosition(body);
        if (body.readBoolean()) this.mirrors.startState(prefix);
        const isLast = body.readBoolean();
        this.mirrors.extendState(prefix, body.readEntries());
        if (isLast) this.mirrors.completeState(prefix, position, connection.createdAt);
        break;
      }
      case SERVER_FRAME.change:
        this.mirrors.applyChange(this.readPosition(body), body.readOperations());
        break;
      case SERVER_FRAME.synced:
        this.mirrors.markSynced(body.readString(), this.readPosition(body));
        break;
      case SERVER_FRAME.diverged:
        this.handleDivergence(body.readPosition());
        break;
      case SERVER_FRAME.queryError:
      case SERVER_FRAME.close: {
        const queryId = type === SERVER_FRAME.queryError ? body.readVarint() : undefined;
        const error = body.readError();
        if (error.retryAfterMillis === 0 || error.code === 'internal_error') {
          throw new Error(`frame ${type} answers valid input with ${JSON.stringify(error)}`);
        }
        if (queryId === undefined) this.handleSocketLoss(connection, error.code);
        else {
          setTimeout(() => {
            if (this.connection === connection) this.sendQuery(queryId);
          }, error.retryAfterMillis);
        }
        break;
      }
    }
  }

  private handleWelcome(connection: Connection, body: FrameReader): void {
    if (connection.isStandby) throw new Error('Welcome on a standby socket before Activate');
    const connectionId = body.readVarint();
    if ((connection.connectionId ??= connectionId) !== connectionId) {
      throw new Error(`connectionId went from ${connection.connectionId} to ${connectionId}`);
    }
    connection.inheritedThrough = this.getLastUncertainNumber();
    this.readPosition(body);
    const ownerName = body.readString();
    if (ownerName !== (connection.ownerName ?? ownerName)) {
      this.options.board.ownerChangeTimes.push(performance.now());
    }
    connection.ownerName = ownerName;
    connection.presentIds.clear();
    connection.replacedSocket?.handleNewWelcome(connectionId);
    this.mirrors.suspendAll();
  }

  private handlePresence({ presentIds }: Connection, body: FrameReader): void {
    const connectionId = body.readVarint();
    if (!body.readBoolean()) {
      for (const [clientId, id] of presentIds) if (id === connectionId) presentIds.delete(clientId);
      return;
    }
    body.readString();
    const clientId = body.readString();
    const otherId = presentIds.get(clientId) ?? connectionId;
    if (otherId !== connectionId) {
      this.options.board.duplicatePresences.push(
        `${this.session.name} at ${performance.now()} sees ${clientId} as ${otherId} and ${connectionId}`,
      );
    }
    presentIds.set(clientId, connectionId);
  }

  /** A Send that was not run gets a new `sentAt`, so its position must follow its resend. */
  private handleRetry(connection: Connection, fromNumber: number, delayMillis: number): void {
    if (fromNumber <= this.confirmedThrough) {
      throw new Error(`Retry from number ${fromNumber}, which was answered`);
    }
    const firstRefusedNumber = Math.max(fromNumber, connection.inheritedThrough + 1);
    const refused = this.pendingWrites.slice(firstRefusedNumber - this.confirmedThrough - 1);
    for (const { write } of refused) write.mayBeApplied = false;
    connection.nextNumber = Math.min(connection.nextNumber, fromNumber);
    this.resumeAt = performance.now() + delayMillis;
    this.options.board.refusalCounts.retry++;
  }

  private handleQueryAnswer(id: number, position: Position, reply: Buffer): void {
    const query = this.pendingQueries.get(id);
    if (!query) throw new Error(`Answer for id ${id}, which is not pending`);
    this.pendingQueries.delete(id);
    const { key, sentAt } = query;
    const replacement = this.connection?.replacedSocket?.replacement;
    if (replacement) replacement.newQuerySentAt = Math.max(replacement.newQuerySentAt ?? 0, sentAt);
    let entries: Entries = [];
    if (key.startsWith(COUNTER_PREFIX)) entries = createCounterEntries(key, reply);
    else if (reply[0] === 1) entries = [[key, computeDigest(reply.subarray(1))]];
    this.options.board.reads.push({
      session: this.session.name,
      scope: { key },
      entries,
      position,
      sentAt,
      receivedAt: performance.now(),
    });
  }

  private handleDivergence(survivingPosition: Position): void {
    this.closeConnection();
    this.session.survivingPosition = survivingPosition;
    this.session = startSession(this.options.board, this.options.name);
    this.mirrors = new Mirrors(this.options.board, this.session);
    this.clientId = randomUUID();
    this.confirmedThrough = 0;
    this.pendingWrites = [];
    this.pendingQueries.clear();
  }

  private readPosition(body: FrameReader): Position {
    const position = body.readPosition();
    observePosition(this.session, position);
    return position;
  }
}
