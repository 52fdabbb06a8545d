import { captureError, createTarget, type Scenario } from './environment.js';

export const resolveIds: Scenario = async (_ctx, { TARGET, ROOM }) => {
  const unique = TARGET.newUniqueId();
  const names = [
    'a',
    '',
    '~a',
    'é'.repeat(40),
    'x'.repeat(300),
    unique.toString(),
    `~${unique.toString()}`,
  ];
  const ids = [unique, ...names.map((name) => TARGET.idFromName(name))];
  const counts = [];
  for (const id of ids) {
    await TARGET.get(id).increment();
    counts.push(await TARGET.get(TARGET.idFromString(id.toString())).increment());
  }
  const [uniqueText, uniqueName] = await TARGET.get(unique).describeId();
  return {
    counts,
    areHexadecimal: ids.slice(0, 4).every((id) => /^[0-9a-f]{64}$/.test(id.toString())),
    isEqual: [
      TARGET.idFromString(unique.toString()).equals(unique),
      uniqueText === unique.toString(),
    ],
    names: [
      uniqueName,
      (await TARGET.getByName('~named').describeId())[1],
      TARGET.getByName('b').name,
    ],
    errors: [
      await captureError(() => TARGET.idFromString('abc')),
      await captureError(() => ROOM.idFromString(unique.toString())),
      await captureError(() => ROOM.idFromString(TARGET.idFromName('a').toString())),
    ],
  };
};

export const callMethods: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  const untyped = target as unknown as Record<string, (() => unknown) | undefined>;
  return {
    types: await target.echo({ a: new Date(), b: new Map(), c: new Uint8Array(), d: 1n, e: [] }),
    errors: [
      await captureError(() => untyped.missing?.()),
      await captureError(() => untyped.field),
      await captureError(() => untyped.alarm?.()),
      await captureError(() =>
        target.echo({
          a: new (class Point {
            x = 1;
          })(),
        }),
      ),
    ],
  };
};

export const keepCallOrder: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  await Promise.all(Array.from({ length: 50 }, (_, index) => target.append(index)));
  return JSON.parse(await target.readLog()) as unknown;
};

export const throwInHandlers: Scenario = async (_ctx, env) => {
  const target = createTarget(env);
  const instanceId = await target.instanceId;
  const error = await target.writeAndThrow().catch((cause: unknown) => cause);
  return {
    rpc: [String(error), error instanceof RangeError, (error as { remote?: boolean }).remote],
    fetch: await captureError(() => target.fetch('https://target/?throw')),
    value: await target.readValue('key'),
    isSameInstance: (await target.instanceId) === instanceId,
  };
};

export const fetchStub: Scenario = async (_ctx, env) => {
  const body = new Blob(['streamed']).stream();
  const response = await createTarget(env).fetch('https://target/a%20b?c', { method: 'PUT', body });
  const isResponse = [response, response.clone(), Response.json(1)].every(
    (r) => r instanceof Response,
  );
  return [response.status, response.headers.get('x-request'), await response.text(), isResponse];
};
