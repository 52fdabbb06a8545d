import { DurableObject } from 'cloudflare:workers';
import { waitUntil, type Env } from './environment.js';

/** The object that scenarios call. */
export class Target extends DurableObject<Env> {
  readonly #instanceId = crypto.randomUUID();
  readonly #log: unknown[] = [];
  readonly field = 'not exposed';
  #failingAlarmCount = 0;

  constructor(ctx: DurableObjectState, env: Env) {
    super(ctx, env);
    void ctx.blockConcurrencyWhile(async () => {
      await scheduler.wait(5);
      this.#log.push('initialized');
    });
  }

  get instanceId(): string {
    return this.#instanceId;
  }

  override async fetch(request: Request): Promise<Response> {
    const { pathname, search } = new URL(request.url);
    if (search === '?throw') {
      throw new Error('thrown by fetch');
    }
    if (search === '?slow') {
      await scheduler.wait(20_000);
    } else if (search.startsWith('?redirect=')) {
      const location = pathname === '/loop' ? request.url : '/moved';
      return new Response(null, { status: Number(search.split('=')[1]), headers: { location } });
    } else if (search.startsWith('?length=')) {
      return new Response(null, { headers: { 'content-length': search.split('=')[1] ?? '' } });
    } else if (search === '?encoding=manual') {
      const body = new Blob(['content']).stream().pipeThrough(new CompressionStream('gzip'));
      return new Response(body, { headers: { 'content-encoding': 'gzip' }, encodeBody: 'manual' });
    } else if (search.startsWith('?encoding=')) {
      return new Response('content', {
        headers: { 'content-encoding': search.split('=')[1] ?? '' },
      });
    }
    const headers = new Headers({ 'x-request': `${request.method} ${pathname}${search}` });
    headers.append('x-echo', request.headers.get('x-echo') ?? '');
    headers.append('set-cookie', 'a=1');
    headers.append('set-cookie', 'b=2');
    return new Response(await request.arrayBuffer(), { status: 201, headers });
  }

  describeId(): (string | undefined)[] {
    return [this.ctx.id.toString(), this.ctx.id.name];
  }

  echo(value: unknown): string {
    return Object.entries(value as object)
      .map(([key, element]: [string, object]) => `${key}:${element.constructor.name}`)
      .join();
  }

  returnValue(value: unknown): object {
    return value as object;
  }

  append(value: unknown): void {
    this.#log.push(value);
  }

  readLog(): string {
    return JSON.stringify(this.#log);
  }

  readValue(key: string): string {
    return String(this.ctx.storage.kv.get(key));
  }

  async increment(): Promise<number> {
    const count = ((await this.ctx.storage.get<number>('count')) ?? 0) + 1;
    await this.ctx.storage.put('count', count);
    return count;
  }

  async writeAndThrow(): Promise<void> {
    await this.ctx.storage.put('key', 'written');
    throw new RangeError('thrown after a write');
  }

  /** Returns only if other events run while it waits. */
  async waitForValue(value: string): Promise<void> {
    await waitUntil(() => this.#log.includes(value));
  }

  async blockOthers(): Promise<void> {
    setTimeout(() => this.#log.push('timer'), 1);
    await this.ctx.blockConcurrencyWhile(async () => {
      await scheduler.wait(50);
      await this.ctx.blockConcurrencyWhile(() => scheduler.wait(1));
      this.#log.push('section');
    });
    this.#log.push('continuation');
  }

  async failWhileBlocking(): Promise<void> {
    await this.ctx.blockConcurrencyWhile(() => Promise.reject(new Error('thrown in a section')));
  }

  async writeAndAbort(): Promise<void> {
    const { storage } = this.ctx;
    storage.kv.put('key', 'durable');
    await storage.sync();
    storage.kv.put('key', 'dropped');
    this.ctx.abort('aborted');
  }

  writeLater(): void {
    setTimeout(() => this.ctx.storage.kv.put('key', 'later'), 10);
  }

  runSql(sql: string): string {
    return JSON.stringify([...this.ctx.storage.sql.exec(sql).raw()]);
  }

  deleteAll(): Promise<void> {
    return this.ctx.storage.deleteAll();
  }

  async startAlarm(failingAlarmCount: number): Promise<void> {
    this.#failingAlarmCount = failingAlarmCount;
    await this.ctx.storage.setAlarm(Date.now() + 10);
  }

  getAlarm(): Promise<number | null> {
    return this.ctx.storage.getAlarm();
  }

  /** Runs twice, because its first success sets it again. */
  override async alarm(info?: AlarmInvocationInfo): Promise<void> {
    this.#log.push([info?.retryCount, info?.isRetry, await this.ctx.storage.getAlarm()]);
    if (this.#failingAlarmCount-- > 0) {
      throw new Error('thrown by an alarm');
    }
    if ((await this.increment()) === 1) {
      await this.ctx.storage.setAlarm(Date.now() + 10);
    }
  }
}

export class FieldAlarm extends DurableObject {
  #hasFired = false;

  override readonly alarm = (): void => {
    this.#hasFired = true;
  };

  async waitForAlarm(): Promise<string> {
    await this.ctx.storage.setAlarm(Date.now() + 1);
    await waitUntil(() => this.#hasFired);
    return 'fired';
  }
}
