/** What the entry and an object both serve. The last segment of the path names the operation. */
const encoder = new TextEncoder();
const CHUNK_BYTES = 64 << 10;
const PATTERN = Uint8Array.from({ length: CHUNK_BYTES + 251 }, (_, index) => index % 251);

/** Learns what becomes of the streams. */
export interface Observer {
  addCount(name: string, count: number): void;
}

/** Byte number `offset` of every test body is `offset % 251`. */
function createPattern(byteCount: number, observer: Observer): ReadableStream<Uint8Array> {
  let offset = 0;
  return new ReadableStream({
    pull(controller) {
      const length = Math.min(CHUNK_BYTES, byteCount - offset);
      if (length === 0) {
        controller.close();
        return;
      }
      controller.enqueue(PATTERN.slice(offset % 251, (offset % 251) + length));
      offset += length;
      observer.addCount('producedBytes', length);
    },
    cancel: () => observer.addCount('cancellations', 1),
  });
}

/** Sends an event every 20 ms, and ends with an error after `count` of them. */
function createTicks(count: number, observer: Observer): ReadableStream<Uint8Array> {
  let number = 0;
  return new ReadableStream({
    async pull(controller) {
      await scheduler.wait(20);
      if (number === count) {
        throw new Error('the producer has failed');
      }
      controller.enqueue(encoder.encode(`data: ${++number}\n\n`));
      observer.addCount('ticks', 1);
    },
  });
}

async function checkPattern(body: ReadableStream<Uint8Array>, observer: Observer): Promise<number> {
  let offset = 0;
  try {
    for await (const chunk of body) {
      for (const index of [0, chunk.length >> 1, chunk.length - 1]) {
        if (chunk[index] !== (offset + index) % 251) {
          throw new Error(`byte ${offset + index} is wrong`);
        }
      }
      offset += chunk.length;
      observer.addCount('receivedBytes', chunk.length);
    }
  } catch (error) {
    observer.addCount('failedUploads', 1);
    throw error;
  }
  return offset;
}

export async function serveOperation(request: Request, observer: Observer): Promise<Response> {
  const url = new URL(request.url);
  const count = Number(url.searchParams.get('count') ?? Infinity);
  const body = request.body as ReadableStream<Uint8Array>;
  switch (url.pathname.split('/').at(-1) ?? '') {
    case 'download':
      return new Response(createPattern(count, observer));
    case 'empty-chunks':
      return new Response(
        new ReadableStream({ pull: (output) => output.enqueue(new Uint8Array()) }),
      );
    case 'fixed': {
      const { readable, writable } = new FixedLengthStream(Number(url.searchParams.get('length')));
      createPattern(count, observer)
        .pipeTo(writable)
        .catch(() => undefined);
      return new Response(readable);
    }
    case 'ticks': {
      const encoding = url.searchParams.get('encoding');
      const headers = encoding ? { 'content-encoding': encoding } : undefined;
      return new Response(createTicks(count, observer), { headers });
    }
    case 'upload':
      return Response.json(await checkPattern(body, observer));
    case 'length':
      await request.arrayBuffer();
      return new Response(request.headers.get('content-length'));
    case 'proxy':
      return fetch(url.searchParams.get('target') ?? '', request);
    case 'whole':
      return Response.json((await request.arrayBuffer()).byteLength);
    case 'echo':
      return new Response(body.pipeThrough(new IdentityTransformStream()));
    default:
      return new Response('refused without reading', { status: 403 });
  }
}
