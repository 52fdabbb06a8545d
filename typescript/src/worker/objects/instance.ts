import { TOKEN_HEADER, TUNNEL_METHOD, type CloseFrame } from '../bodies/socket-tunnel.js';
import type { Channel, FrameBlob } from '../channel.js';
import { describeError } from '../conversions.js';
import { setObjectPath } from '../console.js';
import { logError } from '../error-log.js';
import { ANONYMOUS_NAME, type InputGate } from '../input-gate.js';
import { MAX_ERROR_LENGTH, MAX_QUERY_REPLY_BYTES, MAX_REPLY_BYTES } from '../limits.js';
import { env } from '../modules/cloudflare-workers.js';
import { RefusedError, TenureObject } from '../modules/tenure-objects.js';
import type {
  ActivateMessage,
  AsynchronousEvent,
  BufferedRequest,
  BufferedResponse,
  Failure,
  ObjectEvent,
  Operation,
  Principal,
  Result,
  TransactionalEvent,
  WireSocket,
} from '../protocol.js';
import type { Origin, Section } from '../section.js';
import { MERGE_METHOD, serveMergeStep } from '../sql/full-text.js';
import type { ObjectStore } from '../storage/object-store.js';
import { CallAdmission } from '../stubs/call-order.js';
import { DurableObjectId } from '../stubs/object-id.js';
import { serveRpc } from '../stubs/rpc.js';
import { decodeRequest, encodeResponse } from '../web/messages.js';
import { clearTimer, setTimeout } from '../web/timers.js';
import { Committer } from './committer.js';
import { Connection, copyPayload } from './connections.js';
import { DurableObjectState, type InstanceParts } from './object-state.js';
import { PlainSockets } from './plain-sockets.js';

export type ObjectClass = new (state: DurableObjectState, env: unknown) => object;
type Handler = (...parameters: unknown[]) => unknown;
type HandlerEvent = TransactionalEvent & { id: number };
type Outcome = { readonly reply: Uint8Array | undefined } | { readonly error: unknown };

export interface InstanceOptions {
  readonly objectClass: ObjectClass;
  readonly activation: ActivateMessage;
  readonly blob: FrameBlob;
  readonly entries: [string, Uint8Array][];
  readonly channel: Channel;
  readonly isAlarmDeletedWithAll: boolean;
  readonly onClose: () => void;
}

/** Cloudflare's. A handler that never settles would block all later alarms. */
const ALARM_TIMEOUT_MILLIS = 15 * 60_000;
const SYSTEM_NAME = 'system';
const ANONYMOUS = Object.freeze({ name: ANONYMOUS_NAME, claims: Object.freeze({}) });
const TRANSACTIONAL_HANDLERS = { send: 'onMessage', query: 'onQuery' } as const;

/** One instance of an application's class, from its activation until it is discarded or aborted. */
export class Instance implements InstanceParts {
  readonly id: DurableObjectId;
  readonly committer: Committer;
  readonly gate: InputGate;
  readonly store: ObjectStore;
  readonly plainSockets: PlainSockets;
  readonly connections = new Map<number, Connection>();
  readonly #state: DurableObjectState;
  #object: object = {};
  readonly #principalNamesBySocket = new Map<number, string>();
  readonly #closeFrames = new Map<number, CloseFrame>();
  readonly #calls = new CallAdmission();
  #lastAlarm: Promise<unknown> = Promise.resolve();

  constructor(options: InstanceOptions) {
    const { objectClass, activation, blob, entries, channel, isAlarmDeletedWithAll } = options;
    this.id = new DurableObjectId(activation.type, activation.name);
    this.committer = new Committer(activation, channel, entries, options.onClose);
    setObjectPath(this.committer, `${activation.type}/${activation.name}`);
    this.gate = this.committer.gate;
    this.store = this.committer.store;
    this.plainSockets = new PlainSockets(this.committer, (name, ...parameters) =>
      this.#notifyHandler(name, ...parameters),
    );
    activation.sockets.forEach((socket) => this.#restoreSocket(socket, blob));
    // The handler may be a field, which a running constructor has yet to set.
    const hasAlarmHandler = () => !(this.#object instanceof objectClass) || 'alarm' in this.#object;
    this.#state = new DurableObjectState(this, { hasAlarmHandler, isAlarmDeletedWithAll });
    this.gate.enqueueEvent(() => {
      try {
        this.#object = new objectClass(this.#state, env);
      } catch (error) {
        this.committer.abort(error);
      }
    }, {});
  }

  emitOperation(operation: Operation): void {
    this.store.addOutput(operation);
  }

  addUndoAction(undo: () => void): void {
    this.store.addUndoAction(undo);
  }

  /** Waits for the earlier events, which have the earlier principal. */
  updatePrincipal(socketId: number, principal: Principal): void {
    this.gate.enqueueEvent(() => {
      const connection = this.connections.get(socketId);
      if (connection !== undefined) {
        connection.principal = principal;
      }
    }, {});
  }

  enqueueEvent(event: ObjectEvent, blob: FrameBlob): void {
    const origin = { eventId: event.id, principalName: this.#findPrincipalName(event) };
    this.gate.enqueueEvent(() => {
      switch (event.kind) {
        case 'open':
        case 'send':
        case 'query':
        case 'restore':
        case 'lost':
        case 'delivery': {
          this.gate.runHandler((section) => this.#runTransaction(event, blob, section), origin);
          return;
        }
        case 'request':
        case 'alarm':
        case 'attach':
        case 'message':
        case 'closeFrame':
        case 'close':
          this.committer.startEvent(event.id);
          {
            this.#handleEvent(event.id, event, blob);
            return;
          }
      }
    }, origin);
  }

  #findPrincipalName(event: ObjectEvent): Origin['principalName'] {
    if (event.kind === 'request' || event.kind === 'send' || event.kind === 'query') {
      return event.principal?.name ?? ANONYMOUS_NAME;
    } else if (event.kind === 'alarm') {
      return SYSTEM_NAME;
    } else if (event.kind === 'message') {
      return this.#principalNamesBySocket.get(event.socket);
    } else if (event.kind === 'attach') {
      this.#principalNamesBySocket.set(event.socket.id, event.socket.principal.name);
    }
    return 'socket' in event && typeof event.socket === 'object'
      ? event.socket.principal.name
      : undefined;
  }

  #handleEvent(id: number, event: AsynchronousEvent, blob: FrameBlob): void {
    switch (event.kind) {
      case 'request': {
        const serve = (request: BufferedRequest) => this.#serveRequest(request);
        this.#answerEvent(id, this.#calls.serveInOrder(blob.copyBody(event.request), serve));
        return;
      }
      case 'alarm': {
        this.#answerEvent(id, this.#runAlarm(event.time, event.retryCount));
        return;
      }
      case 'attach':
        if (!this.plainSockets.attachClient(event.token, event.socket.id)) {
          const failure = { code: 'unavailable', message: 'the accepted WebSocket has expired' };
          this.committer.addResult({ event: id, failure });
        }
        return;
      case 'message': {
        const data =
          typeof event.data === 'string' ? event.data : blob.copyBytes(event.data).buffer;
        const autoResponse = this.#findAutoResponse(data);
        const timeMillis = this.plainSockets.handleMessage(event.socket, data, autoResponse);
        this.committer.setAutoResponseTime(timeMillis);
        return;
      }
      case 'closeFrame':
        this.#closeFrames.set(event.socket, event);
        return;
      case 'close': {
        this.#handleClose(event, blob);
        return;
      }
    }
  }

  #findAutoResponse(data: ArrayBuffer | string): string | undefined {
    const pair = typeof data === 'string' ? this.#state.getWebSocketAutoResponse() : null;
    return pair?.request === data ? pair.response : undefined;
  }

  #serveTunnel({ headers, stream: input }: BufferedRequest): BufferedResponse {
    const token = headers.find(([name]) => name === TOKEN_HEADER)?.[1] ?? '';
    const stream =
      input && this.plainSockets.attachTunnel(token, input, (data) => this.#findAutoResponse(data));
    if (stream === undefined) {
      throw new RefusedError('unavailable', 'the accepted WebSocket has expired');
    }
    return { status: 200, headers: [], body: new Uint8Array(), stream };
  }

  async #serveRequest(request: BufferedRequest): Promise<BufferedResponse> {
    if (request.isRpc && request.url === TUNNEL_METHOD) {
      return this.#serveTunnel(request);
    } else if (request.isRpc) {
      return request.url === MERGE_METHOD
        ? serveMergeStep(this.store, request)
        : serveRpc(this.#object, request, (error) => this.#handleUncaught(error));
    }
    const response = await this.#callHandler('fetch', decodeRequest(request));
    return encodeResponse(
      response,
      request,
      (state) => ({
        ...DurableObjectId.getAddress(this.id),
        token: this.plainSockets.getToken(state),
      }),
      () => this.store.hasPendingDeletion,
    );
  }

  /** An alarm that a running handler has set waits for that handler. */
  async #runAlarm(scheduledTime: number, retryCount: number): Promise<undefined> {
    const info = { scheduledTime, retryCount, isRetry: retryCount > 0 };
    const run = () => this.store.runAlarm(scheduledTime, () => this.#callHandler('alarm', info));
    const abort = () =>
      this.committer.abort(new Error(`alarm() took over ${ALARM_TIMEOUT_MILLIS} ms`));
    const timer = setTimeout(abort, ALARM_TIMEOUT_MILLIS);
    await (this.#lastAlarm = this.#lastAlarm.then(run, run)).finally(() => clearTimer(timer));
  }

  #handleClose(event: AsynchronousEvent & { kind: 'close' }, blob: FrameBlob): void {
    const { socket, isSilent } = event;
    if (!this.plainSockets.hasSocket(socket.id) && !this.connections.has(socket.id)) {
      this.#restoreSocket(socket, blob);
    }
    const frame = this.#closeFrames.get(socket.id) ?? event;
    this.#closeFrames.delete(socket.id);
    this.#principalNamesBySocket.delete(socket.id);
    this.committer.dropLargeMessages(socket.id);
    this.plainSockets.handleClose(socket.id, isSilent ? undefined : frame);
    const connection = this.#removeConnection(socket.id);
    if (connection && !isSilent && this.#object instanceof TenureObject) {
      void this.#notifyHandler('onClose', connection);
    }
  }

  #restoreSocket(socket: WireSocket, blob: FrameBlob): void {
    const attachment = blob.copyBytes(socket.attachment);
    if (socket.isPlain) {
      this.#principalNamesBySocket.set(socket.id, socket.principal.name);
      this.plainSockets.restoreSocket(socket, attachment);
    } else {
      this.connections.set(socket.id, new Connection(this, socket, attachment));
    }
  }

  #removeConnection(id: number): Connection | undefined {
    const connection = this.connections.get(id);
    if (connection !== undefined) {
      Connection.markClosed(connection);
      this.connections.delete(id);
    }
    return connection;
  }

  #answerEvent(id: number, answer: Promise<BufferedResponse | undefined>): void {
    const release = this.committer.retain();
    const addResult = (result: Omit<Result, 'event'>) => {
      release();
      this.committer.addResult({ event: id, ...result });
    };
    answer.then(
      (response) => addResult({ response }),
      (error: unknown) => addResult({ failure: this.#reportFailure(error) }),
    );
  }

  /** The handler's writes and output commit with its result, or not at all. */
  #runTransaction(event: HandlerEvent, blob: FrameBlob, section: Section): void {
    let outcome: Outcome | undefined;
    this.store.openSavepoint(true);
    this.committer.startEvent(event.id, () =>
      // A nested section that is still open waits for something other than storage.
      this.#finishTransaction(event, section, section.isClosed ? outcome : undefined),
    );
    try {
      const reply = this.#callTransactionalHandler(event, blob);
      // Each promise costs calls of Node's hooks.
      if (typeof reply === 'object') {
        Promise.resolve(reply)
          .then((value) => (outcome = settleSection(section, createOutcome(event, value))))
          .catch((error: unknown) => (outcome = settleSection(section, { error })));
      } else {
        outcome = settleSection(section, createOutcome(event, reply));
      }
    } catch (error) {
      outcome = settleSection(section, { error });
    }
  }

  #callTransactionalHandler(event: TransactionalEvent, blob: FrameBlob): unknown {
    if (event.kind === 'restore' || event.kind === 'lost') {
      const [name, argument] =
        event.kind === 'lost'
          ? ['onConnectionLost', event.socket]
          : ['onRestore', { source: event.source, previous: event.previous }];
      return this.#object instanceof TenureObject ? this.#findHandler(name)?.(argument) : undefined;
    }
    if (!(this.#object instanceof TenureObject)) {
      throw new RefusedError(
        'unsupported',
        'the class of this object does not extend TenureObject',
      );
    }
    if (event.kind === 'delivery') {
      const sender = new DurableObjectId(event.sender.type, event.sender.name);
      return this.#callHandler('onDelivery', sender, blob.copyBytes(event.data));
    }
    if (event.kind === 'open') {
      const { socket, isResume } = event;
      this.#restoreSocket(socket, blob);
      this.addUndoAction(() => this.#removeConnection(socket.id));
      return this.#findHandler(isResume ? 'onResume' : 'onOpen')?.(this.connections.get(socket.id));
    }
    const connection = this.connections.get(event.socket);
    if (!connection?.isOpen) {
      throw new RefusedError('unavailable', 'the socket is closed');
    }
    connection.principal = event.principal ?? ANONYMOUS;
    return this.#callHandler(
      TRANSACTIONAL_HANDLERS[event.kind],
      connection,
      blob.copyBytes(event.data),
    );
  }

  #finishTransaction(event: HandlerEvent, section: Section, outcome: Outcome | undefined): void {
    const { id } = event;
    if (event.kind === 'query' && this.store.hasChanges && outcome && 'reply' in outcome) {
      outcome = { error: new Error('onQuery() must not write') };
    }
    if (outcome !== undefined && 'reply' in outcome) {
      this.store.releaseSavepoint();
      if (outcome.reply !== undefined && (event.kind === 'send' || event.kind === 'query')) {
        this.committer.addResult({ event: id, reply: outcome.reply });
      }
      return;
    }
    const { error } = outcome ?? {
      error: new Error(
        `the handler of a "${event.kind}" event awaited something other than storage`,
      ),
    };
    if (!(error instanceof RefusedError)) {
      this.committer.failTransaction(error);
    } else if (this.store.hasChanges || section.hasForeignAccess || section.hasUnfinishedWork) {
      this.committer.failTransaction(error, describeFailure(error));
    } else {
      this.committer.refuseEvent(id, describeFailure(error));
    }
  }

  #findHandler(name: string): Handler | undefined {
    const handler: unknown = Reflect.get(this.#object, name);
    return typeof handler === 'function' ? (handler as Handler).bind(this.#object) : undefined;
  }

  #callHandler(name: string, ...parameters: unknown[]): unknown {
    const handler = this.#findHandler(name);
    if (handler === undefined) {
      throw new RefusedError('unsupported', `the class of this object has no ${name}() method`);
    }
    return handler(...parameters);
  }

  /**
   * Calls a handler whose result nobody awaits, if the class has it. Returns undefined if it has
   * ended, because each promise costs calls of Node's hooks.
   */
  #notifyHandler(name: string, ...parameters: unknown[]): Promise<void> | undefined {
    try {
      const result = this.#findHandler(name)?.(...parameters);
      if (typeof result !== 'object') {
        return undefined;
      }
      const release = this.committer.retain();
      return Promise.resolve(result).then(release, (error: unknown) => {
        release();
        this.#handleUncaught(error);
      });
    } catch (error) {
      this.#handleUncaught(error);
      return undefined;
    }
  }

  #handleUncaught(error: unknown): void {
    this.#countFailure(error);
    this.#reportFailure(error);
  }

  #countFailure(error: unknown): void {
    if (!(error instanceof RefusedError)) {
      this.committer.recordFailure();
    }
  }

  #reportFailure(error: unknown): Failure {
    if (!(error instanceof RefusedError) && !this.committer.isClosed) {
      logError('Uncaught', error, this.committer);
    }
    return describeFailure(error);
  }
}

function settleSection(section: Section, outcome: Outcome): Outcome {
  section.isSettled = true;
  return outcome;
}

function createOutcome({ kind }: TransactionalEvent, reply: unknown): Outcome {
  const maxBytes = kind === 'query' ? MAX_QUERY_REPLY_BYTES : MAX_REPLY_BYTES;
  return { reply: reply === undefined ? reply : copyPayload('the reply', reply, maxBytes) };
}

function describeFailure(error: unknown): Failure {
  const code = error instanceof RefusedError ? error.code : 'handler_failed';
  return { code, message: describeError(error).slice(0, MAX_ERROR_LENGTH).toWellFormed() };
}
