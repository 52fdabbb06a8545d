/** What the build tells the worker about an application. */
export interface ApplicationConfiguration {
  /** As in Wrangler's `compatibility_date`, so that dates compare as strings. */
  readonly compatibilityDate: string;
  readonly compatibilityFlags: readonly string[];
  readonly classNamesByType: Readonly<Record<string, string>>;
  readonly typesByBinding: Readonly<Record<string, string>>;
  readonly variables: Readonly<Record<string, unknown>>;
}

/** Cloudflare's changes of behaviour that the worker implements. */
export const FEATURES = {
  deleteAllDeletesAlarm: {
    since: '2026-02-24',
    enablingFlag: 'delete_all_deletes_alarm',
    disablingFlag: 'delete_all_preserves_alarm',
  },
  blobMessages: {
    since: '2026-03-17',
    enablingFlag: 'websocket_standard_binary_type',
    disablingFlag: 'no_websocket_standard_binary_type',
  },
} as const;

export function hasFeature(
  { compatibilityDate, compatibilityFlags }: ApplicationConfiguration,
  name: keyof typeof FEATURES,
): boolean {
  const { since, enablingFlag, disablingFlag } = FEATURES[name];
  return (
    compatibilityFlags.includes(enablingFlag) ||
    (compatibilityDate >= since && !compatibilityFlags.includes(disablingFlag))
  );
}
