/** What works on Cloudflare, and is a known issue here. Each throws if it differs. */
export const DIFFERENCES: Record<string, (storage: DurableObjectStorage) => unknown> = {
  md5: () => crypto.subtle.digest('MD5', new Uint8Array()),
  timingSafeEqual: () => crypto.subtle.timingSafeEqual(new Uint8Array(), new Uint8Array()),
  storeHeaders: (storage) => storage.put('key', new Headers()),
  storeException: (storage) => storage.put('key', new DOMException()),
  limitWithoutRowId: ({ sql }) =>
    sql.exec('CREATE TABLE t (a PRIMARY KEY) WITHOUT ROWID; DELETE FROM t LIMIT 1'),
};
