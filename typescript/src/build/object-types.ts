/** Derives the type of each class. Objects are stored under it, so a rename must not change it. */
import { TYPE_PATTERN, type WranglerSettings } from './settings.js';

type Warn = (text: string) => void;

export interface ObjectTypes {
  readonly typesByClassName: Map<string, string>;
  /** The types whose objects the application gives up on purpose. */
  readonly deletedTypes: string[];
}

/** What the settings tell of the classes' past. */
interface ClassHistory {
  /** For each current class, its first name, or several if that is ambiguous. */
  readonly firstNames: Map<string, string[]>;
  /** The first names of the deleted classes. */
  readonly deletedNames: string[];
}

/** `ChatRoom`, `HTTPRoom` and `Chat_Room` become `chat-room`, `http-room` and `chat-room`. */
function convertToTypeName(className: string): string {
  return className.replace(/(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])|_/g, '-').toLowerCase();
}

function applyMigrations({ migrations }: WranglerSettings): ClassHistory {
  const firstNames = new Map<string, string[]>();
  const removeClass = (name: string) => {
    const names = firstNames.get(name) ?? [name];
    firstNames.delete(name);
    return names;
  };
  const deletedNames: string[] = [];
  for (const migration of migrations) {
    deletedNames.push(...migration.deleted_classes.flatMap(removeClass));
    const renames = migration.renamed_classes.map(
      ({ from, to }) => [to, removeClass(from)] as const,
    );
    renames.forEach(([name, names]) => firstNames.set(name, names));
    for (const name of [...migration.new_classes, ...migration.new_sqlite_classes]) {
      firstNames.set(name, [name]);
    }
  }
  return { firstNames, deletedNames };
}

function applyExports({ exports }: WranglerSettings): ClassHistory {
  const classes = Object.entries(exports).flatMap(([name, declaration]) =>
    declaration.type === 'durable-object' ? [{ name, ...declaration }] : [],
  );
  const renames = classes.filter((each) => each.state === 'renamed');
  const firstNames = new Map<string, string[]>();
  for (const { name } of classes.filter(({ state = 'created' }) => state === 'created')) {
    const formerNames = renames.filter((each) => each.renamed_to === name).map((each) => each.name);
    firstNames.set(name, formerNames.length > 0 ? formerNames : [name]);
  }
  const dangling = renames.find((each) => !firstNames.has(each.renamed_to));
  if (dangling !== undefined) {
    throw new Error(`exports.${dangling.name}.renamed_to names no current class of exports`);
  }
  const deletedNames = classes.filter(({ state }) => state === 'deleted').map(({ name }) => name);
  return { firstNames, deletedNames };
}

export function deriveObjectTypes(settings: WranglerSettings, warn: Warn): ObjectTypes {
  const { durable_objects, exports, migrations, tenure } = settings;
  const usesExports = Object.values(exports).some(({ type }) => type === 'durable-object');
  if (usesExports && migrations.length > 0) {
    throw new Error('declare the classes either in exports or in migrations');
  }
  const { firstNames, deletedNames } = (usesExports ? applyExports : applyMigrations)(settings);
  const boundNames = durable_objects.bindings.map((binding) => binding.class_name);
  const typesByClassName = new Map<string, string>();
  for (const className of new Set([...firstNames.keys(), ...boundNames])) {
    const [firstName = className, ...otherNames] = firstNames.get(className) ?? [];
    const configuredType = tenure.classes[className]?.type;
    const type = configuredType ?? convertToTypeName(firstName);
    const [otherClassName] = [...typesByClassName].find(([, other]) => other === type) ?? [];
    const problem = [
      otherClassName !== undefined && `is also that of ${otherClassName}`,
      !TYPE_PATTERN.test(type) && 'is not a valid type name',
      !configuredType && otherNames.length > 0 && `may instead be that of ${otherNames.join(', ')}`,
      // On Cloudflare the new class would be empty.
      !configuredType &&
        deletedNames.some((name) => convertToTypeName(name) === type) &&
        'may still hold the objects of a deleted class',
      tenure.deleted_types.includes(type) && 'is in tenure.deleted_types',
    ].find(Boolean);
    if (problem) {
      throw new Error(
        `the type "${type}" of ${className} ${problem}; set tenure.classes.${className}.type`,
      );
    }
    typesByClassName.set(className, type);
  }
  const unknownName = Object.keys(tenure.classes).find((name) => !typesByClassName.has(name));
  if (unknownName !== undefined) {
    throw new Error(`tenure.classes.${unknownName} is in no binding, migration or export`);
  }
  deletedNames.forEach((name) => warn(`deleting ${name} deletes no data; use "tenure delete"`));
  const types = new Set(typesByClassName.values());
  const deletedTypes = new Set([...deletedNames.map(convertToTypeName), ...tenure.deleted_types]);
  return { typesByClassName, deletedTypes: [...deletedTypes].filter((type) => !types.has(type)) };
}
