// Node's own types conflict with Cloudflare's.
declare module 'node:timers' {
  export function setImmediate(callback: () => void): unknown;
}

declare module 'node:timers/promises' {
  export function setTimeout(delayMillis: number): Promise<void>;
}

declare module 'node:zlib' {
  export function gzip(text: string, callback: (error: unknown) => void): void;
}
