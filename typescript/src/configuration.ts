export const MANIFEST_FILE_NAME = 'tenure-script.json';
export const CONFIGURATION_FILE_NAME = 'configuration.json';
export const APPLICATION_FILE_NAME = 'application.mjs';

/** What the build tells the worker about an application. */
export interface ApplicationConfiguration {
  /** As in Wrangler's `compatibility_date`, so that dates compare as strings. */
  readonly compatibilityDate: string;
  readonly compatibilityFlags: readonly string[];
  readonly classNamesByType: Readonly<Record<string, string>>;
  readonly typesByBinding: Readonly<Record<string, string>>;
  readonly variables: Readonly<Record<string, unknown>>;
  readonly requiredSecrets: readonly string[];
  /** The bindings to products that Tenure lacks, each with the setting that declares it. */
  readonly unsupportedSettingsByBinding: Readonly<Record<string, string>>;
  readonly assets: { readonly binding?: string } | undefined;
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
  navigationPrefersAssets: {
    since: '2025-04-01',
    enablingFlag: 'assets_navigation_prefers_asset_serving',
    disablingFlag: 'assets_navigation_has_no_effect',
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
