/** What the language and common libraries read of any value. */
const INSPECTED_MEMBERS = new Set(['then', 'toJSON', '__esModule']);

/**
 * Stands for a class, function or binding of Cloudflare that Tenure lacks. A program can import,
 * extend and pass it. A call of it or of one of its members throws, so that nothing is skipped silently.
 */
export function createUnsupported(description: string): unknown {
  function throwUnsupported(): never {
    throw new Error(`Tenure does not support ${description}`);
  }
  return new Proxy(throwUnsupported, {
    get: (target, member, receiver): unknown =>
      typeof member === 'symbol' || member in target || INSPECTED_MEMBERS.has(member)
        ? Reflect.get(target, member, receiver)
        : createUnsupported(description),
  });
}

/** Returns an object that has every name. */
export function createUnsupportedModule(specifier: string): Record<string, unknown> {
  const members = new Map<string, unknown>();
  const getMember = (_target: object, name: string | symbol) => {
    if (typeof name === 'string' && !INSPECTED_MEMBERS.has(name) && !members.has(name)) {
      members.set(name, createUnsupported(`${name} of ${specifier}`));
    }
    return members.get(name as string);
  };
  return new Proxy({}, { get: getMember });
}
