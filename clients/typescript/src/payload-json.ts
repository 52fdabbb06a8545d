/** Returns JSON in which each `Uint8Array` is in base64. They must be fields named `payload`. */
export function stringifyWithPayloads(root: object): string {
  return JSON.stringify(root, (_, value: unknown) =>
    value instanceof Uint8Array
      ? btoa(Array.from(value, (byte) => String.fromCharCode(byte)).join(''))
      : value,
  );
}

export function parseWithPayloads(text: string): unknown {
  return JSON.parse(text, (key, value: unknown) =>
    key === 'payload' ? Uint8Array.from(atob(String(value)), (char) => char.charCodeAt(0)) : value,
  );
}
