/** What the language and common libraries read of any value. */
const INSPECTED_MEMBERS = new Set(['then', 'toJSON']);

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
