/** V8 copies an instance of a class that it does not know as a plain object, without its private state. */
import { types } from 'node:util';

const hostPrototypes = new WeakSet<object>();

/** Marks a class of the runtime whose state is private. */
export function registerHostClass({ prototype }: { prototype: object }): void {
  hostPrototypes.add(prototype);
}

export function createDataCloneError(message: string): Error {
  return new DOMException(message, 'DataCloneError');
}

/** Each class of a web standard, such as `URL`, is a global, and has its name as a tag. */
function isHostPrototype(prototype: object | null): boolean {
  if (prototype === null) {
    return false;
  }
  const tag: unknown = Object.getOwnPropertyDescriptor(prototype, Symbol.toStringTag)?.value;
  return (
    hostPrototypes.has(prototype) ||
    (typeof tag === 'string' && tag in globalThis) ||
    isHostPrototype(Object.getPrototypeOf(prototype) as object | null)
  );
}

/** Returns the values that V8 copies with `value`. */
function listParts(value: object, areInstancesAllowed: boolean): Iterable<unknown> {
  const prototype = Object.getPrototypeOf(value) as object | null;
  if (prototype === Object.prototype || prototype === null || Array.isArray(value)) {
    return Object.values(value) as unknown[];
  }
  if (ArrayBuffer.isView(value) || value instanceof ArrayBuffer || value instanceof Date) {
    return [];
  }
  if (types.isMap(value) || types.isSet(value)) {
    return types.isMap(value) ? [...value.keys(), ...value.values()] : value;
  }
  if (types.isRegExp(value) || types.isBoxedPrimitive(value)) {
    return [];
  }
  if (types.isNativeError(value) && !(value instanceof DOMException)) {
    return [value.cause];
  }
  if (!areInstancesAllowed || isHostPrototype(prototype)) {
    const { name } = (prototype.constructor as { name?: string } | undefined) ?? {};
    throw createDataCloneError(`an instance of ${name ?? 'a class'} cannot be stored or passed`);
  }
  return Object.values(value) as unknown[];
}

/** @param areInstancesAllowed whether an application's own class may become a plain object */
export function checkCloneable(value: unknown, areInstancesAllowed: boolean): void {
  if (typeof value !== 'object' || value === null) {
    return;
  }
  // The iteration of a set includes what is added meanwhile.
  const objects = new Set([value]);
  for (const object of objects) {
    for (const part of listParts(object, areInstancesAllowed)) {
      if (typeof part === 'object' && part !== null) {
        objects.add(part);
      }
    }
  }
}
