import { spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { mkdirSync, openSync, readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';

export const HOST = '127.0.0.1';
export const MODULES_DIRECTORY = `${import.meta.dirname}/node_modules`;

const READY_TIMEOUT_MILLIS = 60_000;
const MICROS_PER_CLOCK_TICK = 10_000;

type Role = 'server' | 'bucket';
export type CpuMicros = Record<Role, number>;

/** The processes of one system and their CPU time. They end with this PID namespace. */
export class Servers {
  readonly dataDirectory: string;
  readonly #logDirectory: string;
  readonly #childrenByName = new Map<string, ChildProcess>();
  readonly #pids: Record<Role, number[]> = { server: [], bucket: [] };

  constructor(directory: string) {
    this.#logDirectory = directory;
    this.dataDirectory = `${directory}/data`;
    mkdirSync(this.dataDirectory, { recursive: true });
  }

  /** Starts a process in the data directory, and returns its pid. */
  startProcess(name: string, command: string[], environment: Record<string, string> = {}): number {
    const [executable = '', ...commandArguments] = command;
    const log = openSync(`${this.#logDirectory}/${name}.log`, 'w');
    const child = spawn(executable, commandArguments, {
      cwd: this.dataDirectory,
      env: { ...process.env, HOME: this.dataDirectory, ...environment },
      stdio: ['ignore', log, log],
    });
    child.on('exit', (code, signal) => {
      throw new Error(`${name} exited with ${String(signal ?? code)}`);
    });
    if (child.pid === undefined) {
      throw new Error(`cannot start ${executable}`);
    }
    this.#childrenByName.set(name, child);
    return child.pid;
  }

  async killProcesses(names = [...this.#childrenByName.keys()]): Promise<void> {
    const children = [...this.#childrenByName].filter(([name]) => names.includes(name));
    await Promise.all(
      children.map(([, child]) => {
        child.removeAllListeners('exit').kill('SIGKILL');
        return once(child, 'exit');
      }),
    );
  }

  readLog(name: string): string {
    return readFileSync(`${this.#logDirectory}/${name}.log`, 'utf8');
  }

  /** Starts a process whose CPU time counts as the system's own. */
  startServer(name: string, command: string[], environment: Record<string, string> = {}): void {
    this.trackProcess('server', this.startProcess(name, command, environment));
  }

  trackProcess(role: Role, pid: number): void {
    this.#pids[role].push(pid);
  }

  readCpuMicros(): CpuMicros {
    const sumRole = (role: Role) => sum(this.#pids[role].map(readProcessCpuMicros));
    return { server: sumRole('server'), bucket: sumRole('bucket') };
  }
}

function readProcessCpuMicros(pid: number): number {
  const stat = readFileSync(`/proc/${pid}/stat`, 'utf8');
  // After the command name come the state and ten more fields, then user and system time.
  const fields = stat.slice(stat.lastIndexOf(')') + 2).split(' ');
  return (Number(fields[11]) + Number(fields[12])) * MICROS_PER_CLOCK_TICK;
}

export function sum(values: number[]): number {
  return values.reduce((total, value) => total + value, 0);
}

/** Repeats `attempt` until it does not throw, for a bounded time. */
export async function retryUntilSuccess<T>(attempt: () => T | Promise<T>): Promise<T> {
  const deadlineMillis = Date.now() + READY_TIMEOUT_MILLIS;
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (Date.now() > deadlineMillis) {
        throw error;
      }
      await sleep(200);
    }
  }
}

/** Returns the response body, or throws unless the status is 2xx. */
export async function fetchText(
  url: string,
  method = 'GET',
  json?: unknown,
  token?: string,
): Promise<string> {
  const response = await fetch(url, {
    method,
    headers: {
      'content-type': 'application/json',
      ...(token && { authorization: `Bearer ${token}` }),
    },
    body: json === undefined ? null : JSON.stringify(json),
    signal: AbortSignal.timeout(10_000),
  });
  const text = await response.text();
  if (!response.ok) {
    throw new Error(`${method} ${url} answered ${response.status}: ${text}`);
  }
  return text;
}
