import { deliver, TenureObject } from 'tenure:objects';
import { PAUSES } from './pauses.js';
import type { ObjectContent, ProgramEvent, Step, SynchronousStep } from './program.js';

export interface Env {
  INTERPRETERS: DurableObjectNamespace<Interpreter>;
}

/** What the worker keeps behind a `DurableObjectState`. */
interface StateClass {
  getParts(ctx: DurableObjectState): { store: { listPages(): (Uint8Array | undefined)[] } };
}

const ARRAY_CLASSES = { Uint8Array, Int16Array, Float32Array, Float64Array };
const SENT_PREFIX = 'sent/';
/** Holds the name of the event whose transaction is open, and is never committed. */
const UNCOMMITTED_KEY = 'uncommitted';

class PlannedError extends Error {}

function describeValue(value: unknown): unknown {
  if (value instanceof ArrayBuffer) {
    return [...new Uint8Array(value)];
  }
  const array = (value as { array?: Uint8Array } | undefined)?.array;
  return array ? [array.constructor.name, [...array], array.buffer.byteLength] : (value ?? null);
}

/** Runs the steps of one event, and records all that they observe. */
class EventRun {
  readonly observations: unknown[] = [];
  readonly #name = crypto.randomUUID();
  readonly #ctx: DurableObjectState;
  readonly #env: Env;
  readonly #origin: string;

  constructor(ctx: DurableObjectState, env: Env, origin: string) {
    this.#ctx = ctx;
    this.#env = env;
    this.#origin = origin;
  }

  async runSteps(steps: Step[]): Promise<void> {
    const { storage } = this.#ctx;
    for (const step of steps) {
      if (step.kind === 'pause') {
        await PAUSES[step.source](this.#ctx, this.#env, this.#origin);
        if ((storage.kv.get(UNCOMMITTED_KEY) ?? this.#name) !== this.#name) {
          this.observations.push(`saw another event's transaction after ${step.source}`);
        }
      } else if (step.kind === 'increment') {
        await storage.put('count', ((await storage.get<number>('count')) ?? 0) + 1);
      } else if (step.kind === 'blockConcurrency') {
        await this.#ctx.blockConcurrencyWhile(() => this.runSteps(step.steps));
      } else if (step.kind === 'transaction') {
        await storage
          .transaction(async () => {
            storage.kv.put(UNCOMMITTED_KEY, this.#name);
            await this.runSteps(step.steps);
            storage.kv.delete(UNCOMMITTED_KEY);
            throwIfPlanned(step.throws);
          })
          .catch((error: unknown) => this.#recordError(error));
      } else {
        this.#runStep(step);
      }
    }
  }

  #runStep(step: SynchronousStep): void {
    try {
      this.observations.push(this.#evaluateStep(step));
    } catch (error) {
      this.#recordError(error);
    }
  }

  #evaluateStep(step: SynchronousStep): unknown {
    const { storage } = this.#ctx;
    switch (step.kind) {
      case 'sql':
        return [...storage.sql.exec(step.text).raw()];
      case 'put':
        storage.kv.put(step.key, { array: new ARRAY_CLASSES[step.type](step.elements) });
        return null;
      case 'get':
        return describeValue(storage.kv.get(step.key));
      case 'delete':
        return storage.kv.delete(step.key);
      case 'copyBuffer': {
        const buffer = storage.kv.get<{ array: Uint8Array }>(step.key)?.array.buffer;
        storage.kv.put(`${step.key}/buffer`, buffer ?? null);
        return null;
      }
      case 'deliver':
        storage.kv.put(SENT_PREFIX + step.text, true);
        deliver(this.#ctx, this.#ctx.id, step.text);
        return null;
      case 'transactionSync':
        return storage.transactionSync(() => {
          step.steps.forEach((child) => this.#runStep(child));
          throwIfPlanned(step.throws);
          return 'committed';
        });
    }
  }

  /** The versions of SQLite differ in their messages. */
  #recordError(error: unknown): void {
    const text = error instanceof PlannedError ? 'planned' : String(error);
    this.observations.push({ error: /SQLITE_[A-Z]+/.exec(text)?.[0] ?? text });
  }
}

function throwIfPlanned(throws: boolean): void {
  if (throws) {
    throw new PlannedError();
  }
}

export class Interpreter extends TenureObject<Env> {
  /** A throwing event has its observations in its exception. */
  async runEvent({ steps, throws }: ProgramEvent, origin: string): Promise<string> {
    const run = new EventRun(this.ctx, this.env, origin);
    await run.runSteps(steps);
    const observations = JSON.stringify(run.observations);
    if (throws) {
      throw new Error(observations);
    }
    return observations;
  }

  override onDelivery(_sender: DurableObjectId, payload: Uint8Array): void {
    this.ctx.storage.kv.put('received', [
      ...this.listReceived(),
      new TextDecoder().decode(payload),
    ]);
  }

  listReceived(): string[] {
    return this.ctx.storage.kv.get('received') ?? [];
  }

  readContent(): ObjectContent {
    const { kv, sql } = this.ctx.storage;
    const entries = [...kv.list()].filter(([key]) => key !== 'received');
    const schema = sql
      .exec<{ type: string; name: string }>(
        "SELECT type, name, sql FROM sqlite_master WHERE name GLOB 'e[0-9]*' ORDER BY name",
      )
      .toArray();
    const tables = schema
      .filter(({ type, name }) => type === 'table' && !name.includes('search_'))
      .map(
        ({ name }) => [name, sql.exec(`SELECT * FROM ${name} ORDER BY rowid`).toArray()] as const,
      );
    return {
      entries: entries.map(([key, value]) => [key, describeValue(value)]),
      tables: { schema, ...Object.fromEntries(tables) },
      sent: [...kv.list({ prefix: SENT_PREFIX })].map(([key]) => key.slice(SENT_PREFIX.length)),
    };
  }

  /** Only on Tenure. Returns the worker's copy of the database file. */
  async readFile(): Promise<Uint8Array> {
    const pages = (this.ctx.constructor as unknown as StateClass)
      .getParts(this.ctx)
      .store.listPages();
    const parts = Array.from(pages, (page) => page ?? new Uint8Array(4096));
    return new Uint8Array(await new Blob(parts).arrayBuffer());
  }

  /** The next instance loads what the node has. */
  discardInstance(): void {
    this.ctx.abort('discarded by the test');
  }
}

export default {
  /** The path names an object and a method, and the body has its arguments. */
  async fetch(request, env) {
    const [, name = '', method = ''] = new URL(request.url).pathname.split('/');
    const stub = env.INTERPRETERS.getByName(name) as unknown as Record<
      string,
      (...parameters: unknown[]) => Promise<unknown>
    >;
    try {
      const value = await stub[method]?.(...(await request.json<unknown[]>()));
      return value instanceof Uint8Array ? new Response(value) : Response.json({ value });
    } catch (error) {
      return Response.json({ error: (error as Error).message });
    }
  },
} satisfies ExportedHandler<Env>;
