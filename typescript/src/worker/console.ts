/** Sends each call of `console` to the node's log as one record, with its level and its object. */
import { format } from 'node:util';
import { getCurrentSection, type GateOwner } from './input-gate.js';

const RECORD_SEPARATOR = '\x1e';
const MAX_TEXT_LENGTH = 64 << 10;
const LEVELS = { debug: 'info', log: 'info', info: 'info', warn: 'warn', error: 'error' };

const objectPaths = new WeakMap<GateOwner, string>();

/** `path` is `TYPE/NAME`. */
export function setObjectPath(owner: GateOwner, path: string): void {
  objectPaths.set(owner, path);
}

/** `parameters` are those of `console.log`. */
export function writeRecord(
  level: string,
  owner: GateOwner | undefined,
  parameters: unknown[],
): void {
  const text = format(...parameters)
    .slice(0, MAX_TEXT_LENGTH)
    .toWellFormed();
  const record = { level, text, object: owner && objectPaths.get(owner) };
  process.stderr.write(`${RECORD_SEPARATOR}${JSON.stringify(record)}\n`);
}

export function installConsole(): void {
  for (const [name, level] of Object.entries(LEVELS)) {
    const writeCall = (...parameters: unknown[]) =>
      writeRecord(level, getCurrentSection()?.gate.owner, parameters);
    Object.assign(console, { [name]: writeCall });
  }
}
