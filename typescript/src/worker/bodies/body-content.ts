/**
 * The content of a request or a response. It becomes a `ReadableStream` only if the program asks
 * for one, and is taken back from a stream that the program has not read.
 */
import { Readable } from 'node:stream';
import { convertToString, viewBytes } from '../conversions.js';
import {
  collectStream,
  createByteStream,
  setStreamLength,
  teeStream,
  type ByteStream,
} from './byte-streams.js';
import { IncomingBody } from './incoming-body.js';

/** Nobody modifies the bytes. A promise is that of a `Blob` or a form. */
export type Content = Uint8Array | Promise<Uint8Array> | IncomingBody | ReadableStream;

const NativeResponse = globalThis.Response;
const unreadContents = new WeakMap<ReadableStream, Content>();
/** The streams whose content has been taken back. */
const emptiedStreams = new WeakSet<ReadableStream>();

export function isComplete(content: Content): content is Uint8Array | Promise<Uint8Array> {
  return content instanceof Uint8Array || content instanceof Promise;
}

function isDisturbed(stream: ReadableStream): boolean {
  return emptiedStreams.has(stream) || Readable.isDisturbed(stream as unknown as Readable);
}

function checkUnused(isUsed: boolean, stream: ReadableStream | undefined): void {
  if (isUsed || (stream && (stream.locked || isDisturbed(stream)))) {
    throw new TypeError(
      'Body has already been used. It can only be used once. Use tee() first if you need to read it twice.',
    );
  }
}

export function convertToStream(content: Content): ReadableStream {
  if (content instanceof IncomingBody) {
    const encoded = createByteStream(
      () => content.readChunk(),
      () => content.cancel(),
    );
    return (
      content.codec?.decodeStream(encoded) ?? setStreamLength(encoded, content.reference.length)
    );
  } else if (!isComplete(content)) {
    return content;
  }
  const unread = [content];
  const readChunk = async () => {
    const bytes = await unread.pop();
    return bytes && new Uint8Array(bytes);
  };
  return createByteStream(readChunk, () => undefined);
}

/** Returns bytes that the caller owns. */
export async function readContent(content: Content): Promise<Uint8Array<ArrayBuffer>> {
  return isComplete(content)
    ? new Uint8Array(await content)
    : collectStream(convertToStream(content));
}

/** One body, which can be used once. */
export class BodyState {
  #content: Content;
  #stream: ReadableStream | undefined;
  #isTaken = false;

  constructor(content: Content) {
    this.#content = content;
    this.#stream = content instanceof ReadableStream ? content : undefined;
  }

  get isUsed(): boolean {
    return this.#isTaken || (this.#stream !== undefined && isDisturbed(this.#stream));
  }

  get stream(): ByteStream {
    if (this.#stream === undefined) {
      this.#stream = convertToStream(this.#isTaken ? new Uint8Array() : this.#content);
      if (this.#isTaken) {
        this.#stream.getReader();
      } else {
        unreadContents.set(this.#stream, this.#content);
      }
    }
    return this.#stream as ByteStream;
  }

  /** Throws if the body has been used. */
  takeContent(): Content {
    const stream = this.#stream;
    checkUnused(this.#isTaken, stream);
    this.#isTaken = true;
    const unread = stream && unreadContents.get(stream);
    if (stream === undefined || unread === undefined) {
      return this.#content;
    }
    stream.getReader();
    emptiedStreams.add(stream);
    return unread;
  }

  clone(): BodyState {
    const content = this.takeContent();
    const [own, copy] = isComplete(content)
      ? [content, content]
      : teeStream(convertToStream(content));
    this.#content = own;
    this.#stream = own instanceof ReadableStream ? own : undefined;
    this.#isTaken = false;
    return new BodyState(copy);
  }
}

async function readBytes(source: Blob | Response): Promise<Uint8Array> {
  return new Uint8Array(await source.arrayBuffer());
}

/** Returns the content of a constructor's argument, and its default `Content-Type`. */
export function extractContent(body: unknown): [content: Content, type?: string] {
  const bytes = typeof body === 'object' ? viewBytes(body) : undefined;
  if (bytes !== undefined) {
    return [new Uint8Array(bytes)];
  } else if (typeof body === 'string') {
    return [Buffer.from(body), 'text/plain;charset=UTF-8'];
  } else if (body instanceof ReadableStream) {
    checkUnused(false, body);
    return [body];
  } else if (body instanceof URLSearchParams) {
    return [Buffer.from(body.toString()), 'application/x-www-form-urlencoded;charset=UTF-8'];
  } else if (body instanceof Blob) {
    return [readBytes(body), body.type || undefined];
  } else if (body instanceof FormData) {
    const encoded = new NativeResponse(body);
    return [readBytes(encoded), encoded.headers.get('content-type') ?? undefined];
  } else if (Symbol.asyncIterator in (Object(body) as object)) {
    return [new NativeResponse(body as BodyInit).body ?? new Uint8Array()];
  }
  return extractContent(convertToString(body));
}

export function parseForm(content: Uint8Array<ArrayBuffer>, type: string): Promise<FormData> {
  return new NativeResponse(content, { headers: { 'content-type': type } }).formData();
}
