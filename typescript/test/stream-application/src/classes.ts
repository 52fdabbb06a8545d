/** Uses `Request` and `Response` in many ways, and returns what they do as JSON. */
async function describeOutcome(action: () => unknown): Promise<unknown> {
  try {
    return await action();
  } catch (error) {
    return (error as Error).name;
  }
}

function createPost(body: BodyInit = 'text'): Request {
  return new Request('http://host/a/../b', { method: 'post', body, headers: { 'X-Name': 'é' } });
}

function createStream(...chunks: unknown[]): ReadableStream {
  return new ReadableStream({
    pull: (controller) => (chunks.length ? controller.enqueue(chunks.shift()) : controller.close()),
  });
}

const CASES: Record<string, (stub: Fetcher) => unknown> = {
  request: () => {
    const { method, url, headers, redirect, bodyUsed, signal } = createPost();
    return [method, url, [...headers], redirect, bodyUsed, signal.aborted];
  },
  invalidUrl: () => new Request('/relative'),
  invalidMethod: () => new Request('http://host', { method: 'a b' }),
  getWithBody: () => new Request('http://host', { body: 'text' }),
  secondRead: async () => {
    const request = createPost();
    return [await request.text(), request.bodyUsed, await describeOutcome(() => request.json())];
  },
  readWhileLocked: () => {
    const request = createPost();
    request.body?.getReader();
    return request.text();
  },
  copyWithInit: async () => {
    const copy = new Request(createPost(), { method: 'PUT', headers: { a: 'b' } });
    return [copy.method, copy.headers.get('a'), copy.headers.has('x-name'), await copy.text()];
  },
  requestAsInit: async () => {
    const request = createPost();
    const copy = new Request('http://other/', request);
    return [request.bodyUsed, copy.url, copy.method, copy.headers.get('x-name'), await copy.text()];
  },
  clone: async () => {
    const request = createPost(createStream(Uint8Array.of(97), Uint8Array.of(98)));
    const copy = request.clone();
    copy.headers.set('x-name', 'other');
    return [await copy.text(), await request.text(), request.headers.get('x-name')];
  },
  copiesBytes: async () => {
    const bytes = Uint8Array.of(1, 2, 3);
    const response = new Response(bytes.subarray(1));
    bytes.fill(0);
    return [...new Uint8Array(await response.arrayBuffer())];
  },
  form: async () => {
    const form = new FormData();
    form.append('file', new File(['content'], 'a.txt'));
    const file = (await createPost(form).formData()).get('file') as File;
    const fields = await createPost(new URLSearchParams({ a: 'é' })).formData();
    return [file.name, await file.text(), fields.get('a')];
  },
  blob: async () => {
    const blob = await new Response(new Blob(['abc'], { type: 'text/x' })).blob();
    return [blob.type, await blob.text()];
  },
  byobReader: async () => {
    const reader = new Response('abc').body?.getReader({ mode: 'byob' });
    const first = await reader?.read(new Uint8Array(2));
    const second = await reader?.read(new Uint8Array(2));
    return [
      first?.value?.length,
      second?.value?.length,
      (await reader?.read(new Uint8Array(2)))?.done,
    ];
  },
  textChunk: () => new Response(createStream('text')).text(),
  rewrapped: async () => {
    const inner = Response.json({ a: 1 }, { status: 201, statusText: 'Made' });
    const outer = new Response(inner.body, inner);
    outer.headers.append('b', 'c');
    const { status, statusText, ok, headers } = outer;
    return [status, statusText, ok, [...headers], await outer.json(), inner.bodyUsed];
  },
  proxyAsInit: async () => {
    const proxy = new Proxy(new Response('a', { status: 201 }), {
      get: (target, name): unknown => Reflect.get(target, name),
    });
    const copy = new Response(proxy.body, proxy);
    return [copy.status, await copy.text()];
  },
  enumeration: () => {
    const names = [];
    for (const name in createPost()) {
      names.push(name);
    }
    return names.filter((name) => ['url', 'headers', 'constructor'].includes(name)).sort();
  },
  stubHead: async (stub) => {
    const response = await stub.fetch('http://peer/download?count=5', { method: 'HEAD' });
    return [response.body, await response.text()];
  },
  stubFixedLength: async (stub) => {
    const { readable, writable } = new FixedLengthStream(1);
    void createStream(Uint8Array.of(0)).pipeTo(writable);
    return (await stub.fetch('http://peer/length', { method: 'POST', body: readable })).text();
  },
  invalidStatus: () => new Response(null, { status: 99 }),
  bodyWithoutContent: () => new Response('text', { status: 204 }),
  redirect: () => [...Response.redirect('http://host', 307).headers],
  invalidRedirect: () => Response.redirect('http://host', 200),
  error: () => [Response.error().status, Response.error().type],
  subclass: () => {
    class Custom extends Response {}
    const response = new Custom();
    return [response instanceof Custom, response.body, Object.prototype.toString.call(response)];
  },
};

export async function describeClasses(stub: Fetcher): Promise<Record<string, unknown>> {
  const outcomes: Record<string, unknown> = {};
  for (const [name, action] of Object.entries(CASES)) {
    outcomes[name] = await describeOutcome(() => action(stub));
  }
  return outcomes;
}
