// The names, keys and values that the clients use.
import { computeDigest } from './digest.js';
import type { Random } from './random.js';
import type { BoardRecord, Entries, Session, Write, WriteKind } from './record.js';

export const CROWDED_BOARD_NAME = 'crowded';

/** Some differ only by normalization, case or one level of percent-encoding. */
export const BOARD_NAMES = [
  'busy',
  'caf\u00e9',
  'cafe\u0301',
  CROWDED_BOARD_NAME,
  'a/b?c#d +%2F',
  '\u202e\u{1f469}\u200d\u{1f4bb}\ufeff\n',
  '\u{10ffff}'.repeat(64),
  'Busy',
  ' \u0130\u0131"\\',
];

/** The sockets of these boards follow a Move. One socket that does not keeps its object in place. */
export const MOVABLE_BOARD_NAMES = BOARD_NAMES.slice(3);

// The last two sort differently in UTF-8 and UTF-16.
const IDS = [
  ...['a', 'A', 'Aa', '..', 'a/b', '%41+ ', '\0', '\ufeffx', '\u00e9', 'e\u0301', '__proto__'],
  ...['\u20ac'.repeat(85), '\uffff', '\u{10000}'],
];

const WRITE_KINDS: WriteKind[] = [
  ...Array<WriteKind>(6).fill('put'),
  ...Array<WriteKind>(7).fill('append'),
  ...Array<WriteKind>(5).fill('increment'),
  'delete',
  'invalid',
];

export const SHAPE_PREFIX = 'shape/';
export const COUNTER_PREFIX = 'counter/';
const MAX_LARGE_VALUE_BYTES = 3 * 2 ** 20;

export interface PendingWrite {
  write: Write;
  body: Buffer;
}

function drawKey(random: Random, prefix: string, excludedId?: string): string {
  return prefix + random.drawItem(IDS.filter((id) => id !== excludedId));
}

export function drawReadKey(random: Random, excludedId?: string): string {
  return drawKey(random, random.drawItem([SHAPE_PREFIX, COUNTER_PREFIX]), excludedId);
}

export function getId(key: string): string {
  return key.slice(key.indexOf('/') + 1);
}

export function drawWriteKind(random: Random): WriteKind {
  return random.drawItem(WRITE_KINDS);
}

/** The board reads an absent counter as 0. */
export function createCounterEntries(key: string, text: Buffer): Entries {
  return text.toString() === '0' ? [] : [[key, computeDigest(text)]];
}

/** Creates a write and adds it to the record. */
export function createWrite(
  board: BoardRecord,
  session: Session,
  kind: WriteKind,
  random: Random,
  excludedId?: string,
): PendingWrite {
  const id = `${session.name}/${board.writes.length}`;
  const body = kind === 'put' || kind === 'append' ? createBody(id, kind, random) : Buffer.alloc(0);
  const write: Write = {
    id,
    session: session.name,
    kind,
    key: drawKey(random, kind === 'increment' ? COUNTER_PREFIX : SHAPE_PREFIX, excludedId),
    value: computeDigest(body),
    isOrdered: true,
    sentAt: performance.now(),
    mayBeApplied: false,
    answers: [],
  };
  board.writes.push(write);
  return { write, body };
}

function createBody(id: string, kind: WriteKind, random: Random): Buffer {
  const isLarge = kind === 'put' && random.drawBoolean(0.002);
  const padding = Buffer.alloc(random.drawInteger(isLarge ? MAX_LARGE_VALUE_BYTES : 200));
  for (let index = 0; index < padding.length; index++) padding[index] = random.drawInteger(256);
  return Buffer.concat([Buffer.from(`<${id}>`), padding]);
}
