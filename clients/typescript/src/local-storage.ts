// A worker has no localStorage, and a browser that blocks site data throws on any access.

/** Stores `text`, or deletes the item if it is undefined. Returns false on a failure. */
export function writeItem(key: string, text: string | undefined): boolean {
  try {
    if (text === undefined) {
      localStorage.removeItem(key);
    } else {
      localStorage.setItem(key, text);
    }
    return true;
  } catch {
    return false;
  }
}

export function readItem(key: string): string | undefined {
  try {
    return localStorage.getItem(key) ?? undefined;
  } catch {
    return undefined;
  }
}

/** Returns the rest of each key that starts with `prefix`. */
export function listKeySuffixes(prefix: string): string[] {
  try {
    return Array.from({ length: localStorage.length }, (_, index) => localStorage.key(index) ?? '')
      .filter((key) => key.startsWith(prefix))
      .map((key) => key.slice(prefix.length));
  } catch {
    return [];
  }
}
