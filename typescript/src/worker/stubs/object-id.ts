/**
 * Maps Cloudflare's ids to Tenure's object names and back, with no stored table.
 *
 * | Id | Bytes | Object name |
 * |---|---|---|
 * | From a name | its UTF-8, padded to 32 with 0xff | the name; after `~~` if it is empty or starts with `~` |
 * | Unique, or from a longer name | 0xfe, 23 random or hashed bytes, a checksum of 8 | `~` and the bytes in hexadecimal |
 * | Of any other name that a client or an operator uses | 0xfd and its UTF-8, padded | that name, which starts with `~` |
 *
 * None of 0xfd, 0xfe and 0xff occurs in UTF-8. Invariant: two objects of a type differ in their ids'
 * bytes, and in their ids' `name` if they have one.
 *
 * With the scheme `distinct`, the bytes of the first and the last kind are XORed with a hash of the
 * type. That keeps their length. Another type's mask leaves valid UTF-8 about once in 10^8 ids.
 */
import { createHash, randomBytes } from 'node:crypto';
import { MAX_NAME_BYTES } from '../limits.js';
import { registerHostClass } from '../storage/cloneable.js';

const ID_BYTES = 32;
const CHECKSUM_BYTES = 8;
const SEED_BYTES = ID_BYTES - CHECKSUM_BYTES - 1;
const [LITERAL_MARKER, UNIQUE_MARKER, PADDING] = [0xfd, 0xfe, 0xff];
const [UNIQUE_PREFIX, ESCAPE_PREFIX] = ['~', '~~'];

export type IdScheme = 'shared' | 'distinct';

/** For each type with the scheme `distinct`. It covers the longest name and its marker. */
const masksByType = new Map<string, Buffer>();

/** The cluster decides a type's scheme, because programs have stored the strings of `shared`. */
export function setIdSchemes(schemesByType: Record<string, IdScheme>): void {
  masksByType.clear();
  for (const [type] of Object.entries(schemesByType).filter(
    ([, scheme]) => scheme === 'distinct',
  )) {
    const hash = createHash('shake256', { outputLength: MAX_NAME_BYTES + 1 });
    masksByType.set(type, hash.update(type).digest());
  }
}

/** Is its own inverse. */
function applyMask(type: string, bytes: Buffer): Buffer {
  const mask = masksByType.get(type);
  return mask ? Buffer.from(bytes.map((byte, index) => byte ^ (mask[index] ?? 0))) : bytes;
}

function hashBytes(...parts: (string | Uint8Array)[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash('sha256')).digest();
}

function escapeName(name: string): string {
  return name === '' || name.startsWith(UNIQUE_PREFIX) ? ESCAPE_PREFIX + name : name;
}

function createUniqueName(type: string, seed: Buffer): string {
  const body = Buffer.of(UNIQUE_MARKER, ...seed.subarray(0, SEED_BYTES));
  return UNIQUE_PREFIX + Buffer.concat([body, hashBytes(type, body)], ID_BYTES).toString('hex');
}

function formatPadded(type: string, bytes: Buffer): string {
  const padding = Buffer.alloc(Math.max(0, ID_BYTES - bytes.length), PADDING);
  return applyMask(type, Buffer.concat([bytes, padding])).toString('hex');
}

export class DurableObjectId {
  readonly #type: string;
  readonly #objectName: string;
  readonly name: string | undefined;

  constructor(type: string, objectName: string) {
    this.#type = type;
    this.#objectName = objectName;
    const name = objectName.startsWith(ESCAPE_PREFIX)
      ? objectName.slice(ESCAPE_PREFIX.length)
      : objectName;
    this.name = escapeName(name) === objectName ? name : undefined;
  }

  static getAddress(id: DurableObjectId): { type: string; name: string } {
    return { type: id.#type, name: id.#objectName };
  }

  static fromName(type: string, name: string): DurableObjectId {
    const objectName = escapeName(name);
    return Buffer.byteLength(objectName) > MAX_NAME_BYTES
      ? DurableObjectId.createUnique(type, hashBytes(name))
      : new DurableObjectId(type, objectName);
  }

  static createUnique(type: string, seed: Buffer = randomBytes(SEED_BYTES)): DurableObjectId {
    return new DurableObjectId(type, createUniqueName(type, seed));
  }

  static parse(type: string, text: string): DurableObjectId {
    const bytes = applyMask(type, Buffer.from(text, 'hex'));
    const name = bytes.includes(PADDING) ? bytes.subarray(0, bytes.indexOf(PADDING)) : bytes;
    const id = [
      bytes[0] === LITERAL_MARKER
        ? new DurableObjectId(type, name.toString('utf8', 1))
        : DurableObjectId.fromName(type, name.toString()),
      DurableObjectId.createUnique(type, Buffer.from(text, 'hex').subarray(1)),
    ].find((candidate) => candidate.toString() === text.toLowerCase());
    if (id === undefined) {
      throw new TypeError(`Invalid Durable Object ID: it is not an id of the type ${type}`);
    }
    return id;
  }

  equals(other: DurableObjectId): boolean {
    return this.#type === other.#type && this.#objectName === other.#objectName;
  }

  toString(): string {
    if (this.name !== undefined) {
      return formatPadded(this.#type, Buffer.from(this.name));
    }
    const digits = this.#objectName.slice(UNIQUE_PREFIX.length);
    const seed = Buffer.from(digits, 'hex').subarray(1);
    return seed.length === ID_BYTES - 1 && createUniqueName(this.#type, seed) === this.#objectName
      ? digits
      : formatPadded(this.#type, Buffer.of(LITERAL_MARKER, ...Buffer.from(this.#objectName)));
  }
}

registerHostClass(DurableObjectId);
