import { BatchPacer } from './batch-pacer.js';
import { copyPayload, encodeText, type Payload } from './bytes.js';
import type { Hello } from './client-frames.js';
import { Connector } from './connector.js';
import { DELETION_CAUSE } from './deletions.js';
import { Emitter } from './emitter.js';
import { TenureError } from './errors.js';
import type { ClientEvents, Owner, Participant, Status } from './events.js';
import { checkSize, LIMITS } from './limits.js';
import {
  beginState,
  MirrorState,
  presentMirrors,
  type Mirror,
  type MirrorContent,
} from './mirror.js';
import type { OfflineStore } from './offline-store.js';
import type { ClientOptions } from './options.js';
import { Participants } from './participants.js';
import { PrincipalGuard } from './principal-guard.js';
import { QueryTable } from './query-table.js';
import { formatPosition, START_POSITION, type Position } from './position.js';
import { DEPLOYMENT_CODES } from './refusal-policy.js';
import type { FrameOfType, ServerFrame } from './server-frames.js';
import type { FrameSocket } from './socket.js';
import {
  decodeSuspendedWrites,
  encodeSuspendedWrites,
  type SuspendedWrites,
} from './suspended-writes.js';
import { TokenSource } from './token-source.js';
import { WriteChain } from './write-chain.js';
import type {
  AdoptedWrite,
  HeldWrite,
  HoldCause,
  QueueState,
  Result,
  WriteQueue,
} from './write-queue.js';

/** After any other final error, the user at the screen may not be allowed to see the mirrors. */
const MIRROR_KEEPING_CODES = [
  'client_closed',
  'upgrade_refused',
  'bad_request',
  'protocol_error',
  'too_large',
  'limit_exceeded',
  ...DEPLOYMENT_CODES,
];
/** This many writes are worth a packet, and do not wait for the Window's interval. */
const FULL_BATCH_WRITE_COUNT = 8;
const INTERVALS_PER_EPHEMERAL = 8;

/**
 * A `tenure.v1` session with one object. It connects at once, and reconnects until `close` or an
 * error that no retry can fix.
 *
 * Invariant: writes are applied once, in the order of the `send` calls, over any number of
 * sockets and owners. Requests are sent only after a Welcome, so a write that never had one is
 * known to be refused, and none runs as another principal. A write that fails is held, not dropped.
 */
export class TenureClient extends Emitter<ClientEvents> {
  /** The answers to the writes of the `resume` or `store` option, in order. */
  readonly resumedWrites: readonly Promise<Result>[];
  readonly #store: OfflineStore | undefined;
  readonly #objectId: string;
  readonly #connector: Connector;
  readonly #tokens: TokenSource;
  readonly #writes: WriteChain;
  readonly #principalGuard: PrincipalGuard;
  readonly #queries: QueryTable;
  readonly #mirrors = new Map<string, MirrorState>();
  readonly #participants = new Participants((participant, joined) =>
    this.emit('presence', { participant, joined }),
  );
  readonly #unsentEphemerals = new Map<string, Uint8Array>();
  readonly #closeController = new AbortController();
  readonly #writePacer = new BatchPacer(() => this.#flush());
  readonly #ephemeralPacer = new BatchPacer(() => this.#flush());
  #intervalMillis = 0;
  #welcome: FrameOfType<'welcome'> | undefined;
  #position = START_POSITION;
  #hasStarted = false;
  #hasHadWelcome = false;
  #hasLeftWritesInStore = false;
  #isFlushScheduled = false;
  /** Set while the server has asked for a pause before the next write or query. */
  #pauseTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(options: ClientOptions) {
    super();
    this.#writes = new WriteChain(
      options.maxPendingBytes ?? 64 * 1024 * 1024,
      (queue) => this.#store?.getCreationTime(queue) ?? 0,
    );
    this.#queries = new QueryTable(options.queryTimeoutMillis ?? 30_000);
    this.#objectId = `${options.type}/${options.name}`;
    this.#store = options.store;
    this.#principalGuard = new PrincipalGuard(options);
    this.#tokens = new TokenSource(options.token, () => this.#recordTokenExpiry());
    this.#connector = new Connector(options, this.#tokens, {
      createHello: (token) => this.#createHello(token),
      hasPendingRequests: () => this.#writes.size + this.#queries.size > 0,
      getRefusalContext: () => ({
        hasBeenAttached: this.#hasHadWelcome || this.#position.sequence > 0,
        hasPendingWrites: this.#writes.size > 0,
      }),
      onFrame: (frame) => this.#receiveFrame(frame),
      onMoved: () => this.#rewindRequests(),
      onRefusal: (error) => this.#terminate(error),
      onDisconnect: (error) => this.#handleDisconnect(error),
    });
    this.resumedWrites = this.#loadState(options).map(({ answer }) => answer);
    this.#hasStarted = true;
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
    return this.#participants.byConnectionId;
  }

  /** It excludes the held writes. */
  get pendingWriteCount(): number {
    return this.#writes.size;
  }

  /** Returns the unanswered writes in order, resumed ones first. Callers must not modify them. */
  listPendingPayloads(): Uint8Array[] {
    return this.#writes.pendingQueues.flatMap((queue) => queue.listPayloads());
  }

  /** Returns the writes that have failed without an answer from the object, oldest first. */
  listHeldWrites(): HeldWrite[] {
    return this.#writes.listHeldWrites();
  }

  /**
   * Queues held writes as new ones, in the given order. One with the outcome `unknown` may then be
   * applied twice. Throws, and keeps them, if the client is closed.
   */
  resendHeldWrites(writes: readonly HeldWrite[]): Promise<Result>[] {
    this.#closeController.signal.throwIfAborted();
    const answers = this.#writes.resendHeldWrites(writes);
    this.#announceHeldWrites();
    return answers;
  }

  /** Throws, and keeps them, if the client is closed and has left them to its store's next client. */
  discardHeldWrites(writes: readonly HeldWrite[]): void {
    if (this.#hasLeftWritesInStore && writes.length > 0) {
      const message = 'the client is closed; open its store again, or call discardUnsentWrites';
      throw new TenureError('client_closed', 'refused', message);
    }
    this.#writes.discardHeldWrites(writes);
    this.#announceHeldWrites();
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
    const queues = this.#writes.queues
      .filter((queue) => queue.size > 0)
      .map((queue) => ({
        ...queue.suspend(),
        ...this.#principalGuard.describeSuspendedQueue(queue),
      }));
    this.#store?.recordSuspension(this.#writes.queues);
    const text = encodeSuspendedWrites({
      queues,
      objectId: this.#objectId,
      position: this.#position,
    });
    this.close();
    return text;
  }

  #loadState({ resume, store }: ClientOptions): AdoptedWrite[] {
    const suspended = [resume ?? []]
      .flat()
      .map((text) => decodeSuspendedWrites(text, this.#objectId));
    let loadedWrites: AdoptedWrite[] = [];
    store?.attach(this.#objectId, {
      configuredPrincipal: this.#principalGuard.configuredPrincipal,
      listQueues: () => this.#writes.queues,
      getPosition: () => this.#position,
      getPrincipal: () => this.#principalGuard.boundPrincipal,
      isConnected: () => this.status === 'connected',
      getGeneration: () => this.#writes.ownQueue.generation,
      restoreMirror: (content) => {
        this.#createMirror(content.prefix, content);
        this.#writes.ownQueue.generation ??= content.generation;
      },
      dropQueues: (queues, cause) => this.#dropQueues(queues, cause),
      holdQueues: (queues, { code, message }) =>
        this.#holdQueues(queues, new TenureError(code, 'unknown', message)),
      closeAsDeleted: () =>
        this.#terminate(new TenureError(DELETION_CAUSE.code, 'refused', DELETION_CAUSE.message)),
      adoptQueues: (states, isFirstAdoption, onAdded) =>
        (loadedWrites = this.#adoptQueues(states, isFirstAdoption, onAdded)),
      onSaved: () => this.#flush(),
    });
    const writes = [...loadedWrites, ...suspended.flatMap((each) => this.#resumeWrites(each))];
    const { pendingQueues } = this.#writes;
    store?.recordOrder(
      suspended.map(({ queues }) =>
        // A string lists its held queues first, and the store may have any of them as pending.
        queues
          .filter(({ holdCause }) => holdCause === undefined)
          .flatMap((state) => pendingQueues.filter(({ clientId }) => clientId === state.clientId)),
      ),
    );
    this.#writes.sortAdoptedQueues();
    const indexes = new Map(this.listPendingPayloads().map((payload, index) => [payload, index]));
    const getIndex = ({ payload }: AdoptedWrite) => indexes.get(payload) ?? -1;
    return writes.sort((left, right) => getIndex(left) - getIndex(right));
  }

  /** The store may have supplied a queue too, without the writes that it had not saved. */
  #resumeWrites({ queues, position }: SuspendedWrites): AdoptedWrite[] {
    const storedQueues = this.#store ? this.#writes.queues : [];
    const uncheckedPosition = this.#mergePosition({ position });
    return queues.flatMap((state) => {
      const stored = storedQueues.find(({ clientId }) => clientId === state.clientId);
      return stored !== undefined
        ? this.#writes.extendQueue(stored, state)
        : this.#writes.adopt({
            ...state,
            principal: this.#principalGuard.resolveSuspendedPrincipal(state),
            position: state.position ?? uncheckedPosition,
            isShared: true,
          });
    });
  }

  #adoptQueues(
    states: readonly QueueState[],
    isFirstAdoption: boolean,
    onAdded: () => void,
  ): AdoptedWrite[] {
    const previousQueue = this.#writes.current;
    if (!isFirstAdoption) {
      this.#writes.startBatch();
    }
    const writes = states.flatMap((state) =>
      this.#writes.adopt({
        ...state,
        principal: this.#principalGuard.resolvePrincipal(state),
        position: this.#mergePosition(state),
      }),
    );
    onAdded();
    if (this.#hasStarted) {
      if (this.#writes.current !== previousQueue) {
        this.#connector.reconnectNow('sending the writes of a tab that has ended');
      }
      if (writes.length > 0) {
        this.emit('adopted', writes);
      }
      if (states.some(({ holdCause }) => holdCause !== undefined)) {
        this.#announceHeldWrites();
      }
    }
    return writes;
  }

  #dropQueues(queues: readonly WriteQueue[], { code, message }: HoldCause): void {
    const isCurrent = queues.includes(this.#writes.current);
    this.#writes.removeQueues(queues);
    queues.forEach((queue) => queue.abandonAll(new TenureError(code, 'unknown', message)));
    if (isCurrent) {
      this.#connector.reconnectNow(message);
    }
    if (queues.some((queue) => queue.listHeldWrites().length > 0)) {
      this.#announceHeldWrites();
    }
  }

  /** Returns the queue's position if the check of this client's own would not cover it. */
  #mergePosition({
    position = START_POSITION,
    holdCause,
  }: Partial<QueueState>): Position | undefined {
    if (position.sequence === 0 || holdCause !== undefined) {
      return undefined;
    }
    const hasPosition = this.#hasHadWelcome || this.#position.sequence > 0;
    if (hasPosition && position.epoch !== this.#position.epoch) {
      return position;
    }
    this.#observePosition(position);
    return undefined;
  }

  #announceHeldWrites(): void {
    this.#scheduleFlush();
    this.emit('held', this.listHeldWrites());
  }

  /** Holds the writes of `queues`, and continues with the next queue on a new socket. */
  #holdQueues(queues: readonly WriteQueue[], error: TenureError): void {
    const hasWrites = queues.some((queue) => queue.size > 0);
    this.#writes.holdQueues(queues, error);
    this.#connector.reconnect(error);
    if (hasWrites) {
      this.#announceHeldWrites();
    }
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
    if (this.#writes.size + this.#queries.size > 0) {
      this.#connector.announceWaitingCalls();
    }
    this.#store?.saveChangedQueues();
  }

  #writeRequests(socket: FrameSocket): void {
    const queue = this.#writes.current;
    const queries = this.#pauseTimer === undefined ? this.#queries.takeFrames() : [];
    // A query needs a packet anyway, and does not overtake the writes before it.
    const isHolding =
      this.#writePacer.isHolding &&
      queue.waitingCount < FULL_BATCH_WRITE_COUNT &&
      queries.length === 0;
    if (isHolding) {
      return;
    }
    if (this.#pauseTimer === undefined) {
      const sends = this.#store?.mustAdoptFirst(queue, this.#writes.isOwnQueueCurrent)
        ? []
        : queue.takeFrames(Date.now(), this.#store?.prepareSends(queue));
      [...sends, ...queries].forEach((frame) => socket.writeFrame(frame));
      if (sends.length > 0) {
        this.#writePacer.recordBatch(this.#intervalMillis);
      }
    }
    if (this.#unsentEphemerals.size > 0 && !this.#ephemeralPacer.isHolding) {
      this.#unsentEphemerals.forEach((payload, channel) =>
        socket.writeFrame({ type: 'ephemeral', channel, payload }),
      );
      this.#unsentEphemerals.clear();
      this.#ephemeralPacer.recordBatch(INTERVALS_PER_EPHEMERAL * this.#intervalMillis);
    }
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
    this.#store?.handleHello();
    const mirrors = presentMirrors(this.#mirrors.values());
    const queue = this.#writes.current;
    const lastPosition = queue.uncheckedPosition ?? this.#position;
    return { type: 'hello', token, lastPosition, mirrors, ...queue.getResumeState() };
  }

  #receiveFrame(frame: ServerFrame): void {
    if (frame.type === 'welcome' && !this.#acceptWelcome(frame)) {
      return;
    }
    if ('position' in frame) {
      this.#observePosition(frame.position);
    }
    this.#handleFrame(frame);
    if (this.status === 'connected') {
      this.#store?.recordAdmission();
    }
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
          beginState(this.#mirrors.values(), frame.prefix);
        }
        this.#getMirrorState(frame.prefix).applyState(frame);
        return;
      case 'synced':
        if (!this.#getMirrorState(frame.prefix).markSynced(frame.position)) {
          const message = `Synced without a State: prefix=${frame.prefix}`;
          this.#connector.reconnect(new TenureError('protocol_error', 'unknown', message, 1));
        }
        return;
      case 'ephemeral':
        this.emit('ephemeral', frame);
        return;
      case 'message':
        this.emit('message', frame.payload);
        return;
      case 'presence':
        this.#participants.update(frame, frame.joined);
        return;
      case 'retry':
        if (this.#writes.current.applyRetry(frame.fromNumber)) {
          this.#pauseRequests(frame.retryAfterMillis);
        } else {
          this.#connector.reconnectNow('the object has forgotten the answered writes');
        }
        return;
      case 'window':
        this.#writes.current.setWindowSize(frame.size);
        this.#intervalMillis = frame.intervalMillis;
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
      case 'move':
      case 'route':
      case 'subscriptionTicket':
        return;
    }
  }

  /** Returns whether the socket may carry the current queue. Otherwise the socket is dropped. */
  #acceptWelcome({ principal, deletedEpoch }: FrameOfType<'welcome'>): boolean {
    const queue = this.#writes.current;
    const socket = this.#connector.socket;
    this.#store?.checkWelcome(deletedEpoch);
    if (this.#connector.socket !== socket) {
      return false;
    }
    const clientError = this.#principalGuard.bindClient(principal);
    if (clientError !== undefined) {
      this.#terminate(clientError);
      return false;
    }
    const queueError = this.#principalGuard.bindQueue(queue);
    if (queueError !== undefined) {
      this.#holdQueues([queue], queueError);
      return false;
    }
    if (queue.uncheckedPosition !== undefined) {
      queue.uncheckedPosition = undefined;
      this.#connector.reconnectNow("the adopted writes' position is valid; checking the client's");
      return false;
    }
    return true;
  }

  #handleWelcome(frame: FrameOfType<'welcome'>): void {
    const wasConnected = this.#welcome !== undefined;
    this.#welcome = frame;
    this.#hasHadWelcome = true;
    this.#mirrors.forEach((mirror) => mirror.markUnsynced());
    if (!frame.isPresenceRetained) {
      this.#participants.awaitAnnouncements();
    }
    this.#writes.current.generation = this.#writes.ownQueue.generation = frame.deletedEpoch;
    this.#store?.handleWelcome();
    this.#recordTokenExpiry();
    if (!wasConnected) {
      this.emit('status', { status: this.status });
    }
    this.emit('owner', { name: frame.ownerName, url: frame.ownerUrl });
  }

  #recordTokenExpiry(): void {
    const { lastToken } = this.#tokens;
    if (this.status === 'connected' && lastToken !== undefined) {
      this.#store?.setTokenExpiry(lastToken.expiresAtMillis - performance.now());
    }
  }

  #handleDivergence(survivingPosition: Position): void {
    const { uncheckedPosition } = this.#writes.current;
    const lastPosition = uncheckedPosition ?? this.#position;
    const message = `writes after position ${formatPosition(survivingPosition)} were lost`;
    const error = new TenureError('history_diverged', 'unknown', message);
    if (uncheckedPosition === undefined) {
      const hasWrites = this.#writes.size > 0;
      this.#position = START_POSITION;
      this.#writes.holdAll(error);
      this.#connector.reconnect(error);
      this.#clearMirrors();
      if (hasWrites) {
        this.#announceHeldWrites();
      }
    } else {
      this.#holdQueues(this.#writes.listCurrentBatch(), error);
    }
    this.emit('diverged', { survivingPosition, lastPosition });
  }

  #handleClose(error: TenureError): void {
    if (error.code === 'deduplication_expired') {
      if (this.#writes.probeNextQueue()) {
        this.#connector.reconnectNow('asking for the outcomes of writes behind expired ones');
        return;
      }
      // A later queue that has been sent belongs to another tab, and did not wait for this one.
      const queues = this.#writes
        .listCurrentBatch()
        .filter((queue) => queue === this.#writes.current || !queue.isRecentlySent());
      this.#holdQueues(queues, error);
      return;
    }
    this.#connector.handleFailure(error);
    // The token provider is asked again, but nothing shows that the stored mirrors are permitted.
    if (error.code === 'unauthorized' && !this.#hasHadWelcome && this.status !== 'closed') {
      this.#clearMirrors();
    }
  }

  #clearMirrors(): void {
    this.#store?.requestMirrorErasure();
    this.#mirrors.forEach((mirror) => mirror.clear());
  }

  /** Makes the next socket carry every unanswered request. */
  #rewindRequests(): void {
    clearTimeout(this.#pauseTimer);
    this.#pauseTimer = undefined;
    this.#writes.current.rewind();
    this.#writes.current.setWindowSize();
    this.#intervalMillis = 0;
    this.#writePacer.release();
    this.#ephemeralPacer.release();
    this.#queries.rewind();
  }

  #handleDisconnect(error: TenureError): void {
    this.#welcome = undefined;
    this.#rewindRequests();
    this.#unsentEphemerals.clear();
    this.#mirrors.forEach((mirror) => mirror.markUnsynced());
    this.#participants.clear();
    this.emit('status', { status: this.status, error });
  }

  #terminate(error: TenureError): void {
    if (this.status !== 'closed') {
      this.#closeController.abort(error.withOutcome('refused'));
      this.#connector.stop();
      this.#tokens.cancelTimeout();
      const isDeleted = error.code === 'object_deleted';
      this.#hasLeftWritesInStore = this.#store !== undefined && !isDeleted;
      const holdsWrites = this.#writes.size > 0 && !this.#hasLeftWritesInStore;
      if (holdsWrites) {
        this.#writes.holdAll(error);
      } else {
        this.#writes.pendingQueues.forEach((queue) => queue.abandonAll(error));
      }
      this.#store?.detach(isDeleted);
      if (!MIRROR_KEEPING_CODES.includes(error.code)) {
        this.#clearMirrors();
      }
      this.#queries.failAll(error);
      this.#handleDisconnect(error);
      if (holdsWrites) {
        this.#announceHeldWrites();
      }
    }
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
