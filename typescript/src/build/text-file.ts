import { readFileSync } from 'node:fs';

/** Refuses other encodings than UTF-8, in which rules would match nothing. */
export function readTextFile(path: string): string {
  try {
    return new TextDecoder('utf-8', { fatal: true }).decode(readFileSync(path));
  } catch (cause) {
    throw new Error(`${path}: ${(cause as Error).message}`, { cause });
  }
}
