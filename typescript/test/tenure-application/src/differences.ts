/** What works on Cloudflare, and is a known issue here. Each throws if it differs. */
export const DIFFERENCES: Record<string, (storage: DurableObjectStorage) => unknown> = {
  storeHeaders: (storage) => storage.put('key', new Headers()),
  storeException: (storage) => storage.put('key', new DOMException()),
  limitWithoutRowId: ({ sql }) =>
    sql.exec('CREATE TABLE t (a PRIMARY KEY) WITHOUT ROWID; DELETE FROM t LIMIT 1'),
};
