/**
 * Maps Cloudflare's ids to Tenure's object names and back, with no stored table.
 *
 * | Id | Bytes | Object name |
 * |---|---|---|
 * | From a name | its UTF-8, padded to 32 with 0xff | the name; after `~~` if it is empty or starts with `~` |
 * | Unique, or from a longer name | 0xfe, 23 random or hashed bytes, a checksum of 8 | `~` and the bytes in hexadecimal |
 *
 * Neither 0xfe nor 0xff occurs in UTF-8.
 */
import { isUtf8 } from 'node:buffer';
import { createHash, randomBytes } from 'node:crypto';
import { MAX_NAME_BYTES } from '../limits.js';

const ID_BYTES = 32;
const CHECKSUM_BYTES = 8;
const SEED_BYTES = ID_BYTES - CHECKSUM_BYTES - 1;
const [UNIQUE_MARKER, PADDING] = [0xfe, 0xff];
const [UNIQUE_PREFIX, ESCAPE_PREFIX] = ['~', '~~'];

function hashBytes(...parts: (string | Uint8Array)[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash('sha256')).digest();
}

export class DurableObjectId {
  readonly #type: string;
  readonly #objectName: string;
  readonly name: string | undefined;

  constructor(type: string, objectName: string) {
    this.#type = type;
    this.#objectName = objectName;
    if (objectName.startsWith(ESCAPE_PREFIX)) {
      this.name = objectName.slice(ESCAPE_PREFIX.length);
    } else if (!objectName.startsWith(UNIQUE_PREFIX)) {
      this.name = objectName;
    }
  }

  static getAddress(id: DurableObjectId): { type: string; name: string } {
    return { type: id.#type, name: id.#objectName };
  }

  static fromName(type: string, name: string): DurableObjectId {
    const objectName = name === '' || name.startsWith(UNIQUE_PREFIX) ? ESCAPE_PREFIX + name : name;
    return Buffer.byteLength(objectName) > MAX_NAME_BYTES
      ? DurableObjectId.createUnique(type, hashBytes(name))
      : new DurableObjectId(type, objectName);
  }

  static createUnique(type: string, seed: Buffer = randomBytes(SEED_BYTES)): DurableObjectId {
    const body = Buffer.of(UNIQUE_MARKER, ...seed.subarray(0, SEED_BYTES));
    const bytes = Buffer.concat([body, hashBytes(type, body)], ID_BYTES);
    return new DurableObjectId(type, UNIQUE_PREFIX + bytes.toString('hex'));
  }

  static parse(type: string, text: string): DurableObjectId {
    const bytes = Buffer.from(text, 'hex');
    const name = bytes.includes(PADDING) ? bytes.subarray(0, bytes.indexOf(PADDING)) : bytes;
    const id = isUtf8(name)
      ? DurableObjectId.fromName(type, name.toString())
      : DurableObjectId.createUnique(type, bytes.subarray(1));
    if (id.toString() !== text.toLowerCase()) {
      throw new TypeError(`Invalid Durable Object ID: it is not an id of the type ${type}`);
    }
    return id;
  }

  equals(other: DurableObjectId): boolean {
    return this.#type === other.#type && this.#objectName === other.#objectName;
  }

  toString(): string {
    if (this.name === undefined) {
      return this.#objectName.slice(UNIQUE_PREFIX.length);
    }
    return Buffer.from(this.name)
      .toString('hex')
      .padEnd(2 * ID_BYTES, PADDING.toString(16));
  }
}
