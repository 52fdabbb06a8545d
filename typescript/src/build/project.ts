/** Derives Tenure's types and the worker's configuration from a project's Wrangler settings. */
import { statSync } from 'node:fs';
import { resolve } from 'node:path';
import { FEATURES, type ApplicationConfiguration } from '../configuration.js';
import { readWranglerFile, TYPE_PATTERN, type WranglerSettings } from './wrangler-file.js';

/** Node.js provides what the first two flags enable. */
const KNOWN_FLAGS = new Set([
  'nodejs_compat',
  'nodejs_als',
  ...Object.values(FEATURES).flatMap((feature) => [feature.enablingFlag, feature.disablingFlag]),
]);
const LATEST_DATE = '9999-12-31';

export interface Project {
  readonly directory: string;
  readonly mainPath: string;
  readonly assetDirectory: string | undefined;
  readonly settings: WranglerSettings;
  readonly configuration: ApplicationConfiguration;
  readonly types: readonly { type: string; access: string; directFetch: boolean | undefined }[];
}

/** `ChatRoom`, `HTTPRoom` and `Chat_Room` become `chat-room`, `http-room` and `chat-room`. */
function convertToTypeName(className: string): string {
  return className.replace(/(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])|_/g, '-').toLowerCase();
}

/** Returns the first name of each current class, so that a renamed class keeps its objects. */
function applyMigrations(
  settings: WranglerSettings,
  warn: (text: string) => void,
): Map<string, string> {
  const firstNames = new Map<string, string>();
  for (const migration of settings.migrations) {
    for (const name of migration.deleted_classes) {
      firstNames.delete(name);
      warn(`deleted_classes deletes no data of ${name}; use "tenure delete"`);
    }
    const renames = migration.renamed_classes.map(({ from, to }) => {
      const firstName = firstNames.get(from) ?? from;
      firstNames.delete(from);
      return [to, firstName] as const;
    });
    renames.forEach(([name, firstName]) => firstNames.set(name, firstName));
    for (const name of [...migration.new_classes, ...migration.new_sqlite_classes]) {
      firstNames.set(name, name);
    }
  }
  return firstNames;
}

export function readProject(directory: string, printWarning: (text: string) => void): Project {
  const { path, settings, unsupportedPaths } = readWranglerFile(directory);
  const warn = (text: string) => printWarning(`${path}: ${text}`);
  const flags = settings.compatibility_flags.filter((flag) => !KNOWN_FLAGS.has(flag));
  for (const name of [...unsupportedPaths, ...flags.map((flag) => `the flag ${flag}`)]) {
    warn(`Tenure does not support ${name}, and ignores it`);
  }

  const firstNames = applyMigrations(settings, warn);
  const { bindings } = settings.durable_objects;
  const typesByClassName = new Map<string, string>();
  const classNamesByType = new Map<string, string>();
  for (const className of new Set([...firstNames.keys(), ...bindings.map((b) => b.class_name)])) {
    const type =
      settings.tenure.classes[className]?.type ??
      convertToTypeName(firstNames.get(className) ?? className);
    const otherClassName = classNamesByType.get(type);
    if (otherClassName !== undefined || !TYPE_PATTERN.test(type)) {
      const problem = otherClassName
        ? `is also that of ${otherClassName}`
        : 'is not a valid type name';
      throw new Error(
        `${path}: the type "${type}" of ${className} ${problem}; set tenure.classes.${className}.type`,
      );
    }
    classNamesByType.set(type, className);
    typesByClassName.set(className, type);
  }
  const unknownName = Object.keys(settings.tenure.classes).find(
    (name) => !typesByClassName.has(name),
  );
  if (unknownName !== undefined) {
    throw new Error(`${path}: tenure.classes.${unknownName} is in no binding and no migration`);
  }
  const foreignBinding = bindings.find((binding) => binding.script_name !== undefined);
  if (foreignBinding !== undefined) {
    throw new Error(`${path}: Tenure does not support script_name, as in ${foreignBinding.name}`);
  }
  const assetDirectory = settings.assets && resolve(directory, settings.assets.directory);
  if (assetDirectory && !statSync(assetDirectory, { throwIfNoEntry: false })?.isDirectory()) {
    throw new Error(`${path}: assets.directory is not a directory: ${assetDirectory}`);
  }

  return {
    directory,
    mainPath: resolve(directory, settings.main),
    assetDirectory,
    settings,
    configuration: {
      compatibilityDate: settings.compatibility_date ?? LATEST_DATE,
      compatibilityFlags: settings.compatibility_flags,
      classNamesByType: Object.fromEntries(classNamesByType),
      typesByBinding: Object.fromEntries(
        bindings.map(({ name, class_name }) => [name, typesByClassName.get(class_name) ?? '']),
      ),
      variables: settings.vars,
    },
    types: [...typesByClassName].map(([className, type]) => ({
      type,
      access: settings.tenure.classes[className]?.access ?? 'none',
      directFetch: settings.tenure.classes[className]?.direct_fetch,
    })),
  };
}
