import { copyPayload, encodeText, type Payload } from './bytes.js';
import type { Hello } from './client-frames.js';
import { Connector } from './connector.js';
import { Emitter } from './emitter.js';
import { TenureError } from './errors.js';
import type { ClientEvents, Owner, Participant, Status } from './events.js';
import { checkSize, LIMITS } from './limits.js';
import { MirrorState, type Mirror, type MirrorContent } from './mirror.js';
import type { OfflineStore, StoredState } from './offline-store.js';
import type { ClientOptions } from './options.js';
import { QueryTable } from './query-table.js';
import { formatPosition, START_POSITION, type Position } from './position.js';
import type { FrameOfType, ServerFrame } from './server-frames.js';
import type { FrameSocket } from './socket.js';
import { decodeSuspendedWrites, encodeSuspendedWrites } from './suspended-writes.js';
import { WriteChain } from './write-chain.js';
import type { Result } from './write-queue.js';

/**
 * A `tenure.v1` session with one object. It connects at once, and reconnects until `close` or an
 * error that no retry can fix.
 *
 * Invariant: writes are applied once, in the order of the `send` calls, over any number of
 * sockets and owners. Requests are sent only after a Welcome, so a write that never had one is
 * known to be refused.
 */
export class TenureClient extends Emitter<ClientEvents> {
  /** The answers to the writes of the `resume` or `store` option, in order. */
  readonly resumedWrites: readonly Promise<Result>[];
  readonly #store: OfflineStore | undefined;
  readonly #objectId: string;
  readonly #connector: Connector;
  readonly #writes: WriteChain;
  readonly #queries: QueryTable;
  readonly #mirrors = new Map<string, MirrorState>();
  readonly #participants = new Map<number, Participant>();
  readonly #unsentEphemerals = new Map<string, Uint8Array>();
  readonly #closeController = new AbortController();
  #welcome: FrameOfType<'welcome'> | undefined;
  #position = START_POSITION;
  #hasHadWelcome = false;
  #isFlushScheduled = false;
  /** Set while the server has asked for a pause before the next write or query. */
  #pauseTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(options: ClientOptions) {
    super();
    this.#writes = new WriteChain(options.maxPendingBytes ?? 64 * 1024 * 1024);
    this.#queries = new QueryTable(options.queryTimeoutMillis ?? 30_000);
    this.#objectId = `${options.type}/${options.name}`;
    this.#store = options.store;
    this.#connector = new Connector(options, {
      createHello: (token) => this.#createHello(token),
      hasPendingRequests: () => this.#writes.size + this.#queries.size > 0,
      hasBeenAttached: () => this.#hasHadWelcome || this.#position.sequence > 0,
      onFrame: (frame) => this.#receiveFrame(frame),
      onRefusal: (error) => this.#terminate(error),
      onDisconnect: (error) => this.#handleDisconnect(error),
    });
    const { queues = [], mirrors = [], position = START_POSITION } = this.#loadState(options);
    this.#observePosition(position);
    this.resumedWrites = this.#writes.resume(queues);
    mirrors.forEach((content) => this.#createMirror(content.prefix, content));
    this.#connector.start();
  }

  get status(): Status {
    if (this.#closeController.signal.aborted) {
      return 'closed';
    }
    return this.#welcome === undefined ? 'connecting' : 'connected';
  }

  /** The highest position that this client has seen. */
  get position(): Position {
    return this.#position;
  }

  /** Undefined while not connected. */
  get owner(): Owner | undefined {
    return this.#welcome && { name: this.#welcome.ownerName, url: this.#welcome.ownerUrl };
  }

  /** This client's id in presence and ephemeral events. Undefined while not connected. */
  get connectionId(): number | undefined {
    return this.#welcome?.connectionId;
  }

  get participants(): ReadonlyMap<number, Participant> {
    return this.#participants;
  }

  get pendingWriteCount(): number {
    return this.#writes.size;
  }

  /** Returns the unanswered writes in order, resumed ones first. Callers must not modify them. */
  listPendingPayloads(): Uint8Array[] {
    return this.#writes.queues.flatMap((queue) => queue.listPayloads());
  }

  /**
   * Queues a write, also while offline. Resolves when it is durable, and rejects with a
   * {@link TenureError}. Do not wait between writes: they are pipelined.
   */
  send(payload: Payload): Promise<Result> {
    return this.#enqueueRequest(this.#writes, payload);
  }

  /**
   * Like {@link send}, but rejects at once with a retryable `overloaded` error if the write would
   * have to wait for an overloaded node. Later writes are sent all the same.
   */
  trySend(payload: Payload): Promise<Result> {
    if (this.#pauseTimer === undefined && !this.#writes.current.isWindowFull) {
      return this.send(payload);
    }
    const message = 'the node accepts no more writes on this connection now';
    return Promise.reject(new TenureError('overloaded', 'refused', message, 100));
  }

  /** Runs a read-only handler, which sees every write that was confirmed before this call. */
  query(payload: Payload): Promise<Result> {
    return this.#enqueueRequest(this.#queries, payload);
  }

  /** Sends `payload` to the other connections without storing it. It is dropped while offline. */
  sendEphemeral(channel: string, payload: Payload): void {
    const bytes = copyPayload(payload);
    checkSize('channel', encodeText(channel).length, LIMITS.maxChannelBytes);
    checkSize('ephemeral payload', bytes.length, LIMITS.maxEphemeralBytes);
    if (this.status === 'connected') {
      this.#unsentEphemerals.set(channel, bytes);
      this.#scheduleFlush();
    }
  }

  /** Returns the mirror of `prefix`. It fills if the object subscribes to exactly that prefix. */
  getMirror(prefix: string): Mirror {
    return this.#getMirrorState(prefix);
  }

  /** Disconnects for good, and fails pending requests with the code `client_closed`. */
  close(): void {
    this.#terminate(new TenureError('client_closed', 'refused', 'the client is closed'));
  }

  /** Closes the client, and returns its unconfirmed writes for the `resume` option of another. */
  suspend(): string {
    const state = {
      queues: this.#writes.suspend(),
      objectId: this.#objectId,
      position: this.#position,
    };
    this.close();
    return encodeSuspendedWrites(state);
  }

  #loadState({ resume, store }: ClientOptions): Partial<StoredState> {
    if (store === undefined) {
      return resume === undefined ? {} : decodeSuspendedWrites(resume, this.#objectId);
    }
    if (resume !== undefined) {
      throw new TypeError('the options resume and store exclude each other');
    }
    return store.attach(this.#objectId, {
      listQueues: () => this.#writes.queues,
      getPosition: () => this.#position,
      onSaved: () => this.#flush(),
    });
  }

  #enqueueRequest(queue: WriteChain | QueryTable, payload: Payload): Promise<Result> {
    try {
      this.#closeController.signal.throwIfAborted();
      const bytes = copyPayload(payload);
      checkSize('payload', bytes.length, LIMITS.maxMessageBytes);
      this.#scheduleFlush();
      return queue.add(bytes);
    } catch (error) {
      return Promise.reject(error instanceof Error ? error : new Error(String(error)));
    }
  }

  #scheduleFlush(): void {
    if (!this.#isFlushScheduled) {
      this.#isFlushScheduled = true;
      void Promise.resolve().then(() => this.#flush());
    }
  }

  #flush(): void {
    this.#isFlushScheduled = false;
    const socket = this.#connector.socket;
    if (socket !== undefined && this.#welcome !== undefined) {
      this.#writeRequests(socket);
    }
    if (this.#store !== undefined && this.#writes.queues.some((queue) => queue.needsSave)) {
      this.#store.requestSave();
    }
  }

  #writeRequests(socket: FrameSocket): void {
    if (this.#pauseTimer === undefined) {
      const nowMillis = Date.now();
      for (let frame; (frame = this.#writes.current.takeNextFrame(nowMillis));) {
        socket.writeFrame(frame);
      }
      this.#queries.takeFrames().forEach((frame) => socket.writeFrame(frame));
    }
    this.#unsentEphemerals.forEach((payload, channel) =>
      socket.writeFrame({ type: 'ephemeral', channel, payload }),
    );
    this.#unsentEphemerals.clear();
    socket.flush();
  }

  #pauseRequests(delayMillis: number): void {
    this.#pauseTimer ??= setTimeout(
      () => {
        this.#pauseTimer = undefined;
        this.#flush();
      },
      delayMillis * (1 + Math.random()),
    );
  }

  #createHello(token: string): Hello {
    const mirrors = [...this.#mirrors.values()].flatMap(({ prefix, position }) =>
      position === undefined ? [] : [{ prefix, position }],
    );
    const resumeState = this.#writes.current.getResumeState();
    return { type: 'hello', token, lastPosition: this.#position, mirrors, ...resumeState };
  }

  #receiveFrame(frame: ServerFrame): void {
    if ('position' in frame) {
      this.#observePosition(frame.position);
    }
    this.#handleFrame(frame);
    this.#scheduleFlush();
  }

  #observePosition(position: Position): void {
    if (position.sequence > this.#position.sequence) {
      this.#position = position;
    }
  }

  #handleFrame(frame: ServerFrame): void {
    switch (frame.type) {
      case 'confirm':
      case 'reject':
        if (!this.#writes.current.applyAnswer(frame)) {
          const message = `the server answered write ${frame.number} out of order`;
          this.#connector.reconnect(new TenureError('protocol_error', 'unknown', message, 1));
        } else if (this.#writes.advanceQueue()) {
          this.#connector.reconnectNow('the resumed writes are answered; taking a new client id');
        }
        return;
      case 'change':
        this.#mirrors.forEach((mirror) => mirror.applyChange(frame));
        return;
      case 'state':
        if (frame.first) {
          this.#mirrors.forEach((mirror) => (mirror.receivesEveryChange = false));
        }
        this.#getMirrorState(frame.prefix).applyState(frame);
        return;
      case 'synced':
        this.#getMirrorState(frame.prefix).markSynced(frame.position);
        return;
      case 'ephemeral':
        this.emit('ephemeral', frame);
        return;
      case 'message':
        this.emit('message', frame.payload);
        return;
      case 'presence':
        this.#updatePresence(frame, frame.joined);
        return;
      case 'retry':
        this.#writes.current.rewind(frame.fromNumber);
        this.#pauseRequests(frame.retryAfterMillis);
        return;
      case 'window':
        this.#writes.current.setWindowSize(frame.size);
        return;
      case 'answer':
      case 'queryError':
        this.#queries.applyAnswer(frame);
        if (frame.type === 'queryError' && frame.error.retryAfterMillis > 0) {
          this.#pauseRequests(frame.error.retryAfterMillis);
        }
        return;
      case 'welcome':
        this.#handleWelcome(frame);
        return;
      case 'diverged':
        this.#handleDivergence(frame.survivingPosition);
        return;
      case 'close':
        this.#handleClose(frame.error);
        return;
      case 'pong':
      case 'ready':
        return;
    }
  }

  #handleWelcome(frame: FrameOfType<'welcome'>): void {
    const wasConnected = this.#welcome !== undefined;
    this.#welcome = frame;
    this.#hasHadWelcome = true;
    this.#forgetAttachment();
    if (!wasConnected) {
      this.emit('status', { status: this.status });
    }
    this.emit('owner', { name: frame.ownerName, url: frame.ownerUrl });
  }

  #handleDivergence(survivingPosition: Position): void {
    const lastPosition = this.#position;
    const message = `writes after position ${formatPosition(survivingPosition)} were lost`;
    const error = new TenureError('history_diverged', 'unknown', message);
    this.#position = START_POSITION;
    this.#writes.failAll(error);
    this.#connector.reconnect(error);
    this.#mirrors.forEach((mirror) => mirror.clear());
    this.#store?.requestSave();
    this.emit('diverged', { survivingPosition, lastPosition });
  }

  #handleClose(error: TenureError): void {
    if (error.code === 'deduplication_expired') {
      this.#writes.current.failAll(error);
      this.#writes.advanceQueue();
      this.#store?.requestSave();
      this.#connector.reconnect(error);
    } else {
      this.#connector.handleFailure(error);
    }
  }

  #handleDisconnect(error: TenureError): void {
    this.#welcome = undefined;
    clearTimeout(this.#pauseTimer);
    this.#pauseTimer = undefined;
    this.#writes.current.rewind();
    this.#writes.current.setWindowSize();
    this.#queries.rewind();
    this.#unsentEphemerals.clear();
    this.#forgetAttachment();
    this.emit('status', { status: this.status, error });
  }

  #terminate(error: TenureError): void {
    if (this.status !== 'closed') {
      this.#closeController.abort(error.withOutcome('refused'));
      this.#connector.stop();
      if (this.#store === undefined) {
        this.#writes.failAll(error);
      } else {
        this.#writes.queues.forEach((queue) => queue.abandonAll(error));
        this.#store.detach(error.code === 'object_deleted');
      }
      this.#queries.failAll(error);
      this.#handleDisconnect(error);
    }
  }

  #updatePresence({ connectionId, principal, info }: Participant, joined: boolean): void {
    const participant = { connectionId, principal, info: info.slice() };
    if (joined) {
      this.#participants.set(connectionId, participant);
    } else {
      this.#participants.delete(connectionId);
    }
    this.emit('presence', { participant, joined });
  }

  /** The next owner syncs every mirror and announces every participant again. */
  #forgetAttachment(): void {
    this.#mirrors.forEach((mirror) => mirror.markUnsynced());
    this.#participants.forEach((participant) => this.#updatePresence(participant, false));
  }

  #getMirrorState(prefix: string): MirrorState {
    return this.#mirrors.get(prefix) ?? this.#createMirror(prefix);
  }

  #createMirror(prefix: string, content?: MirrorContent): MirrorState {
    const mirror = new MirrorState(prefix, this.#closeController.signal);
    if (content !== undefined) {
      mirror.entries = content.entries;
      mirror.position = content.position;
      this.#observePosition(content.position);
    }
    this.#mirrors.set(prefix, mirror);
    this.#store?.trackMirror(mirror);
    return mirror;
  }
}
