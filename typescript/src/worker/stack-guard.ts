const ARGUMENT_BYTES = 8;

function createPadding(byteCount: number): readonly number[] {
  return Array<number>(byteCount / ARGUMENT_BYTES).fill(0);
}

/** A check takes about a microsecond for 8 KiB. */
const PADDINGS = {
  /** Enough for a usual operation. The caller must survive an overflow in an unusual one. */
  usual: createPadding(8 << 10),
  /** Also covers the 40 KiB that V8 needs to compile a function at its first call. */
  full: createPadding(64 << 10),
};

function ignoreArguments(): void {
  // Only the stack space of the call matters.
}

/**
 * Throws V8's `RangeError` unless the stack has room for a storage operation. An application's deep
 * recursion then fails before the operation, instead of between two of its steps.
 */
export function checkStackSpace(reserve: keyof typeof PADDINGS = 'full'): void {
  Reflect.apply(ignoreArguments, undefined, PADDINGS[reserve]);
}
