/** V8 needs 40 KiB to compile a function at its first call, and an argument takes 8 bytes. */
const PADDING_ARGUMENTS = Array<number>((64 << 10) / 8).fill(0);

function ignoreArguments(): void {
  // Only the stack space of the call matters.
}

/**
 * Throws V8's `RangeError` unless the stack has room for a storage operation. An application's deep
 * recursion then fails before the operation, instead of between two of its steps.
 */
export function checkStackSpace(): void {
  Reflect.apply(ignoreArguments, undefined, PADDING_ARGUMENTS);
}
