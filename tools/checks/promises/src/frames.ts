// The encoding of tenure.v1, written from docs/reference/client-protocol.md alone.
import { computeDigest, EMPTY_DIGEST } from './digest.js';
import type { Entries, Operation, Position, WriteKind } from './record.js';

export const CLIENT_FRAME = { hello: 1, send: 2, query: 3, ping: 6, activate: 7 };

export const SERVER_FRAME = {
  welcome: 65,
  confirm: 66,
  reject: 67,
  retry: 68,
  answer: 69,
  queryError: 70,
  state: 71,
  change: 72,
  synced: 73,
  presence: 76,
  diverged: 77,
  close: 79,
  window: 80,
  ready: 81,
  move: 82,
};

export const OPERATION_CODES: Record<WriteKind, number> = {
  put: 1,
  append: 2,
  delete: 3,
  increment: 4,
  invalid: 99,
};

type Field = number | string | Buffer | Position;

/** Encodes a number as a varint, and a string or a buffer with its length. */
export function encodeFrame(type: number, fields: Field[]): Buffer {
  return Buffer.concat([Buffer.of(type), encodeField(Buffer.concat(fields.map(encodeField)))]);
}

function encodeField(field: Field): Buffer {
  if (typeof field === 'string') return encodeField(Buffer.from(field));
  if (Buffer.isBuffer(field)) return Buffer.concat([encodeField(field.length), field]);
  if (typeof field === 'object') {
    return Buffer.concat([encodeField(field.epoch), encodeField(field.sequence)]);
  }
  const bytes = [];
  let rest = field;
  for (; rest >= 128; rest = Math.floor(rest / 128)) bytes.push(128 + (rest % 128));
  return Buffer.of(...bytes, rest);
}

export function encodeBoardPayload(operation: number, id: string, body?: Buffer): Buffer {
  const header = Buffer.of(operation, Buffer.byteLength(id));
  return Buffer.concat([header, Buffer.from(id), body ?? Buffer.alloc(0)]);
}

const UTF8_DECODER = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });

export class FrameReader {
  private offset = 0;

  constructor(private readonly buffer: Buffer) {}

  hasRemaining(): boolean {
    return this.offset < this.buffer.length;
  }

  readByte(): number {
    return this.buffer.readUInt8(this.offset++);
  }

  readBoolean(): boolean {
    return this.readByte() === 1;
  }

  readVarint(): number {
    let value = 0;
    for (let factor = 1; ; factor *= 128) {
      const byte = this.readByte();
      value += (byte & 127) * factor;
      if (byte < 128) return value;
    }
  }

  readBytes(): Buffer {
    const length = this.readVarint();
    this.offset += length;
    if (this.offset > this.buffer.length) throw new Error(`length ${length} exceeds the frame`);
    return this.buffer.subarray(this.offset - length, this.offset);
  }

  readString(): string {
    return UTF8_DECODER.decode(this.readBytes());
  }

  readPosition(): Position {
    return { epoch: this.readVarint(), sequence: this.readVarint() };
  }

  readError() {
    return {
      code: this.readString(),
      isOutcomeUnknown: this.readBoolean(),
      message: this.readString(),
      retryAfterMillis: this.readVarint(),
    };
  }

  readEntries(): Entries {
    return Array.from({ length: this.readVarint() }, () => [
      this.readString(),
      computeDigest(this.readBytes()),
    ]);
  }

  readOperations(): Operation[] {
    return Array.from({ length: this.readVarint() }, () => {
      const tag = this.readByte();
      const kind = (['put', 'append', 'delete'] as const)[tag - 1];
      if (!kind) throw new Error(`no client asked for an operation with tag ${tag}`);
      const key = this.readString();
      return { kind, key, value: tag === 3 ? EMPTY_DIGEST : computeDigest(this.readBytes()) };
    });
  }
}
