/**
 * Judges each setting that Tenure does not implement. Unless it is known to be harmless, or binds
 * something whose use throws, it fails the build: ignoring it could change who sees what.
 */
import type { WranglerSettings } from './settings.js';

function splitNames(text: string): string[] {
  return text.trim().split(/\s+/);
}

/** No program can observe these. A path has no indexes, and `*` stands for an export's name. */
const HARMLESS_PATHS = new Set(
  splitNames(`
    $schema name account_id route routes workers_dev preview_urls previews keep_vars legacy_env dev
    send_metrics dependencies_instrumentation upload_source_maps first_party_worker python_modules
    limits placement observability logpush cache exports.*.cache
    no_bundle find_additional_modules base_dir preserve_file_names build.cwd build.watch_dir
    configPath userConfigPath topLevelName definedEnvironments targetEnvironment`),
);

/** Without these, the program gives the same answers, but its operator may miss something. */
const NOTABLE_PATHS = new Set(
  splitNames('tail_consumers streaming_tail_consumers compliance_region'),
);

/** Each declares bindings, or has a list of them, that are named by `binding` or else `name`. */
const BINDING_PATHS = new Set(
  splitNames(`
    agent_memory ai ai_search ai_search_namespaces analytics analytics_engine_datasets artifacts
    browser d1_databases dispatch_namespaces federated_credentials flagship hyperdrive images k2
    kv_namespaces logfwdr.bindings media mtls_certificates oidc_tokens otlp pipelines
    queues.producers r2_buckets ratelimits realtimekit secrets_store_secrets send_email services
    stream unsafe.bindings vectorize version_metadata vpc_networks vpc_services worker_loaders
    workflows`),
);

/** Their members are judged one by one. */
const GROUP_NAMES = new Set(splitNames('build logfwdr queues triggers unsafe'));

/** An environment does not inherit these from the top level. */
export const UNINHERITED_NAMES = new Set([
  ...splitNames(`
    define vars secrets durable_objects cloudchamber connect containers tail_consumers
    streaming_tail_consumers`),
  ...[...BINDING_PATHS].map((path) => path.split('.')[0]),
]);

/** Generated configurations list these without content. Any other empty one gets a warning. */
const KNOWN_NAMES = new Set([...UNINHERITED_NAMES, ...GROUP_NAMES, 'migrations', 'addresses']);

function isRecord(value: unknown): value is Record<string, unknown> {
  return typeof value === 'object' && value !== null;
}

export function isEmpty(value: unknown): boolean {
  return isRecord(value)
    ? Object.values(value).every(isEmpty)
    : value === undefined || value === null;
}

/** Returns what is in `input`, and what the schema has dropped from `output`. */
function findDroppedSettings(input: unknown, output: unknown, path = ''): [string, unknown][] {
  if (!isRecord(input) || !isRecord(output)) {
    return [];
  }
  return Object.entries(input).flatMap(([key, value]): [string, unknown][] => {
    const childPath = Array.isArray(input) ? path : path ? `${path}.${key}` : key;
    const isGroup = GROUP_NAMES.has(childPath) && isRecord(value) && !Array.isArray(value);
    return Object.hasOwn(output, key) || isGroup
      ? findDroppedSettings(value, output[key] ?? {}, childPath)
      : [[childPath, value]];
  });
}

/** Returns undefined if an element of `value` names no binding, or starts work by itself. */
function findBindingNames(value: unknown): string[] | undefined {
  const names = [value]
    .flat()
    .map((item) => isRecord(item) && isEmpty(item.schedules) && (item.binding ?? item.name));
  return names.every((name) => typeof name === 'string') ? names : undefined;
}

/** Returns, for each binding that Tenure cannot provide, the setting that declares it. */
export function checkUnsupportedSettings(
  input: unknown,
  settings: WranglerSettings,
  warn: (text: string) => void,
): Record<string, string> {
  const settingsByBinding: Record<string, string> = {};
  const refusedPaths = new Set<string>();
  for (const [path, value] of findDroppedSettings(input, settings)) {
    const isIgnored = (ignored: string) => `${path}.`.startsWith(`${ignored}.`);
    const isUnused = isEmpty(value) && KNOWN_NAMES.has(path.split('.')[0]);
    const isHarmless = HARMLESS_PATHS.has(path.replace(/(?<=^exports\.)[^.]+/, '*'));
    const bindingNames = BINDING_PATHS.has(path) ? findBindingNames(value) : undefined;
    if (isHarmless || isUnused || settings.tenure.ignored_settings.some(isIgnored)) {
      continue;
    } else if (bindingNames !== undefined) {
      bindingNames.forEach((name) => (settingsByBinding[name] = path));
      warn(`Tenure does not support ${path}, so each use of ${bindingNames.join(', ')} throws`);
    } else if (NOTABLE_PATHS.has(path) || isEmpty(value)) {
      warn(`Tenure does not support ${path}, and ignores it`);
    } else {
      refusedPaths.add(path);
    }
  }
  if (refusedPaths.size > 0) {
    throw new Error(
      `Tenure does not support ${[...refusedPaths].join(', ')}; if the application works without a setting, remove it or list it in tenure.ignored_settings`,
    );
  }
  return settingsByBinding;
}
