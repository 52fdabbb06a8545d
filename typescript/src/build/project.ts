/** Derives Tenure's types and the worker's configuration from a project's Wrangler settings. */
import { statSync } from 'node:fs';
import { dirname, resolve } from 'node:path';
import { FEATURES, type ApplicationConfiguration } from '../configuration.js';
import { deriveObjectTypes } from './object-types.js';
import type { WranglerSettings } from './settings.js';
import { checkUnsupportedSettings } from './unsupported-settings.js';
import { readWranglerFile, type WranglerFile } from './wrangler-file.js';

/** Node.js provides what the first four flags enable. */
const KNOWN_FLAGS = new Set([
  'nodejs_compat',
  'nodejs_compat_v2',
  'nodejs_compat_populate_process_env',
  'nodejs_als',
  ...Object.values(FEATURES).flatMap((feature) => [feature.enablingFlag, feature.disablingFlag]),
]);
const LATEST_DATE = '9999-12-31';

export interface Project {
  /** That of the Wrangler configuration. */
  readonly directory: string;
  readonly mainPath: string;
  readonly assetDirectory: string | undefined;
  readonly settings: WranglerSettings;
  readonly configuration: ApplicationConfiguration;
  readonly types: readonly {
    type: string;
    access: string;
    ids: string | undefined;
    directFetch: boolean | undefined;
  }[];
  readonly deletedTypes: readonly string[];
}

function createProject(
  { path, input, settings }: WranglerFile,
  warn: (text: string) => void,
): Project {
  const unsupportedSettingsByBinding = checkUnsupportedSettings(input, settings, warn);
  for (const flag of settings.compatibility_flags.filter((flag) => !KNOWN_FLAGS.has(flag))) {
    warn(`Tenure does not support the flag ${flag}, and ignores it`);
  }
  const { typesByClassName, deletedTypes } = deriveObjectTypes(settings, warn);
  const directory = dirname(path);
  const assetDirectory = settings.assets && resolve(directory, settings.assets.directory);
  if (assetDirectory && !statSync(assetDirectory, { throwIfNoEntry: false })?.isDirectory()) {
    throw new Error(`assets.directory is not a directory: ${assetDirectory}`);
  }
  const { bindings } = settings.durable_objects;
  const envNames = [
    ...bindings.map(({ name }) => name),
    ...Object.keys(settings.vars),
    ...Object.keys(unsupportedSettingsByBinding),
    settings.assets?.binding,
  ];
  const repeatedName = envNames.find((name, index) => envNames.indexOf(name) < index);
  if (repeatedName !== undefined) {
    throw new Error(`several variables or bindings have the name ${repeatedName}`);
  }
  return {
    directory,
    mainPath: resolve(directory, settings.main),
    assetDirectory,
    settings,
    configuration: {
      compatibilityDate: settings.compatibility_date ?? LATEST_DATE,
      compatibilityFlags: settings.compatibility_flags,
      classNamesByType: Object.fromEntries(
        [...typesByClassName].map(([name, type]) => [type, name]),
      ),
      typesByBinding: Object.fromEntries(
        bindings.map(({ name, class_name }) => [name, typesByClassName.get(class_name) ?? '']),
      ),
      variables: settings.vars,
      requiredSecrets: settings.secrets.required,
      unsupportedSettingsByBinding,
      assets: settings.assets && { binding: settings.assets.binding },
    },
    types: [...typesByClassName].map(([className, type]) => ({
      type,
      access: settings.tenure.classes[className]?.access ?? 'none',
      ids: settings.tenure.classes[className]?.ids,
      directFetch: settings.tenure.classes[className]?.direct_fetch,
    })),
    deletedTypes,
  };
}

export function readProject(
  directory: string,
  environmentName: string | undefined,
  printWarning: (text: string) => void,
): Project {
  const file = readWranglerFile(directory, environmentName, printWarning);
  try {
    return createProject(file, (text) => printWarning(`${file.path}: ${text}`));
  } catch (cause) {
    throw new Error(`${file.path}: ${(cause as Error).message}`, { cause });
  }
}
