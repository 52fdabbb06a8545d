import { connect } from 'node:net';
import { hasFeature, type ApplicationConfiguration } from '../configuration.js';
import { connectStreams, dispatchStreamMessage } from './bodies/stream-link.js';
import { Channel, type FrameBlob } from './channel.js';
import { drainEntryWork } from './entry-work.js';
import { authorizeClient, serveEntry } from './entry.js';
import { getCurrentSection } from './input-gate.js';
import { createInvocationError } from './invocation-error.js';
import { startMemoryGuard } from './memory-guard.js';
import { env, exports } from './modules/cloudflare-workers.js';
import { Instance, type ObjectClass } from './objects/instance.js';
import type {
  ActivateMessage,
  BufferedRequest,
  BufferedResponse,
  Bytes,
  HostMessage,
  ObjectAddress,
  StartMessage,
} from './protocol.js';
import { PAGE_KEY_PREFIX } from './sql/page-file.js';
import { DurableObjectNamespace } from './stubs/namespace.js';
import { reportUncaught, setEntryFailureListener } from './uncaught.js';
import { setMemoryLimit, startWatchdog } from './watchdog.js';
import { installGlobals } from './web/globals.js';
import { WebSocket } from './web/web-socket.js';

type ApplicationModule = Record<string, unknown>;

interface Invocation {
  resolve(response: BufferedResponse): void;
  reject(error: Error): void;
}

/** The pages, which are adjacent, share one copy, so that the system gets its memory back. */
function copyEntries(entries: [string, Bytes][], blob: FrameBlob): [string, Uint8Array][] {
  const isPage = ([key]: [string, Bytes]) => key.startsWith(PAGE_KEY_PREFIX);
  const [start = 0] = entries.find(isPage)?.[1] ?? [];
  const [lastOffset = 0, lastLength = 0] = entries.findLast(isPage)?.[1] ?? [];
  const pages = blob.copyBytes([start, lastOffset + lastLength - start]);
  return entries.map((entry) => {
    const [key, [offset, length]] = entry;
    return [
      key,
      isPage(entry)
        ? pages.subarray(offset - start, offset - start + length)
        : blob.copyBytes([offset, length]),
    ];
  });
}

/** Serves one shard of a node: routes its messages to the entry and to the instances. */
class Worker {
  readonly #configuration: ApplicationConfiguration;
  readonly #loadApplication: () => Promise<ApplicationModule>;
  readonly #socketPath: string;
  readonly #channel: Channel;
  readonly #instances = new Map<number, Instance>();
  /** By generation, the state that has arrived before the activation. */
  readonly #loadedEntries = new Map<number, [string, Uint8Array][]>();
  readonly #invocations = new Map<number, Invocation>();
  #lastInvocationId = 0;
  #application: ApplicationModule = {};
  /** Holds the messages that arrive while the application loads. */
  #earlyMessages: [HostMessage, FrameBlob][] | undefined = [];

  constructor(
    configuration: ApplicationConfiguration,
    loadApplication: () => Promise<ApplicationModule>,
    socketPath: string,
  ) {
    this.#configuration = configuration;
    this.#loadApplication = loadApplication;
    this.#socketPath = socketPath;
    const socket = connect(socketPath);
    socket.on('error', (error) => console.error('The connection to the node failed:', error));
    socket.on('close', () => process.exit());
    this.#channel = new Channel(socket, (message, blob) => {
      if (message.t === 'start') {
        this.#start(message).catch(exitAfterError);
      } else if (this.#earlyMessages === undefined) {
        this.#handleMessage(message, blob);
      } else {
        this.#earlyMessages.push([message, blob]);
      }
    });
  }

  async #start({ settings, timeoutMillis, maxMemoryBytes }: StartMessage): Promise<void> {
    connectStreams(this.#channel);
    startWatchdog({ faultPath: `${this.#socketPath}.fault`, timeoutMillis, maxMemoryBytes });
    startMemoryGuard((g, message, isGuilty) =>
      this.#channel.sendMessage({ t: 'abort', g, message, repeatsEvents: true, isGuilty }),
    );
    const { variables, typesByBinding, classNamesByType } = this.#configuration;
    // On a plain object, a variable such as TZ does not reconfigure Node.js.
    process.env = { ...process.env };
    for (const [name, value] of Object.entries({ ...variables, ...settings })) {
      env[name] = value;
      process.env[name] = typeof value === 'string' ? value : JSON.stringify(value);
    }
    for (const [type, className] of Object.entries(classNamesByType)) {
      exports[className] = new DurableObjectNamespace(type, (...call) =>
        this.#invokeObject(...call),
      );
    }
    for (const [binding, type] of Object.entries(typesByBinding)) {
      env[binding] = exports[classNamesByType[type] ?? ''];
    }
    if (hasFeature(this.#configuration, 'blobMessages')) {
      WebSocket.defaultBinaryType = 'blob';
    }
    installGlobals();
    this.#application = await this.#loadApplication();
    this.#channel.sendMessage({ t: 'ready', answersDrain: true });
    setEntryFailureListener(() =>
      this.#channel.sendMessage({ t: 'fetched', id: 0, isUncaught: true }),
    );
    const earlyMessages = this.#earlyMessages ?? [];
    this.#earlyMessages = undefined;
    earlyMessages.forEach(([message, blob]) => this.#handleMessage(message, blob));
  }

  #handleMessage(message: HostMessage, blob: FrameBlob): void {
    try {
      this.#dispatchMessage(message, blob);
    } catch (error) {
      // The node would wait for the answer to this message and to the rest of its frame.
      exitAfterError(error);
    }
  }

  #dispatchMessage(message: HostMessage, blob: FrameBlob): void {
    const channel = this.#channel;
    switch (message.t) {
      case 'event':
        return this.#instances.get(message.g)?.enqueueEvent(message, blob);
      case 'stream':
        dispatchStreamMessage(message, blob);
        return;
      case 'principal':
        return this.#instances.get(message.g)?.updatePrincipal(message.socket, message.principal);
      case 'released':
        return this.#instances.get(message.g)?.committer.handleRelease(message.sequence);
      case 'read': {
        const { id, g, socket, byteCount } = message;
        const body = this.#instances.get(g)?.committer.readFragment(socket, byteCount);
        channel.sendMessage({ t: 'fragment', id, ...(body && channel.moveBody({ body })) });
        return;
      }
      case 'limit':
        setMemoryLimit(message.byteCount);
        return;
      case 'load': {
        const entries = this.#loadedEntries.get(message.g) ?? [];
        copyEntries(message.entries, blob).forEach((entry) => entries.push(entry));
        this.#loadedEntries.set(message.g, entries);
        return;
      }
      case 'activate': {
        this.#activateObject(message, blob);
        return;
      }
      case 'discard':
        this.#loadedEntries.delete(message.g);
        return this.#instances.get(message.g)?.committer.close('its node has released it');
      case 'fetch':
        void serveEntry(this.#application.default, blob.copyBody(message.request)).then(
          (response) =>
            channel.sendMessage({
              t: 'fetched',
              id: message.id,
              response: channel.moveBody(response),
            }),
        );
        return;
      case 'drain':
        void drainEntryWork(message.isFinal).then(() =>
          channel.sendMessage({ t: 'drained', id: message.id }),
        );
        return;
      case 'authorize':
        void authorizeClient(
          this.#getClass(message.type),
          message,
          blob.copyBody(message.request),
        ).then((decision) => channel.sendMessage({ t: 'authorized', id: message.id, ...decision }));
        return;
      case 'invoked': {
        const invocation = this.#invocations.get(message.id);
        this.#invocations.delete(message.id);
        if (message.failure) {
          invocation?.reject(createInvocationError(message.failure));
        } else if (message.response) {
          invocation?.resolve(blob.copyBody(message.response));
        }
        return;
      }
      case 'start':
        throw new Error('the node started the worker twice');
    }
  }

  #getClass(type: string): ObjectClass {
    const objectClass = this.#application[this.#configuration.classNamesByType[type] ?? ''];
    if (typeof objectClass !== 'function') {
      throw new TypeError(`the application exports no class for the type ${type}`);
    }
    return objectClass as ObjectClass;
  }

  #activateObject(activation: ActivateMessage, blob: FrameBlob): void {
    const generation = activation.g;
    const instance = new Instance({
      objectClass: this.#getClass(activation.type),
      activation,
      blob,
      entries: this.#loadedEntries.get(generation) ?? [],
      channel: this.#channel,
      isAlarmDeletedWithAll: hasFeature(this.#configuration, 'deleteAllDeletesAlarm'),
      onClose: this.#instances.delete.bind(this.#instances, generation),
    });
    this.#loadedEntries.delete(generation);
    this.#instances.set(generation, instance);
  }

  #invokeObject(target: ObjectAddress, request: BufferedRequest): Promise<BufferedResponse> {
    const id = ++this.#lastInvocationId;
    const channel = this.#channel;
    channel.sendMessage({ t: 'invoke', id, ...target, request: channel.moveBody(request) });
    return new Promise((resolve, reject) => this.#invocations.set(id, { resolve, reject }));
  }
}

function exitAfterError(error: unknown): never {
  console.error('The worker failed:', error);
  process.exit(1);
}

/** The bundle's entry point. `loadApplication` runs once the globals and `env` exist. */
export function startWorker(
  configuration: ApplicationConfiguration,
  loadApplication: () => Promise<ApplicationModule>,
): void {
  const socketPath = process.argv[2] ?? exitAfterError('usage: node worker.mjs SOCKET_PATH');
  // As on Cloudflare, an exception that nothing catches ends neither an object nor its neighbours.
  const reportError = (label: string, error: unknown) =>
    reportUncaught(label, error, getCurrentSection()?.gate.owner);
  process.on('uncaughtException', (error) => reportError('Uncaught', error));
  process.on('unhandledRejection', (error) => reportError('Uncaught (in promise)', error));
  new Worker(configuration, loadApplication, socketPath);
}
