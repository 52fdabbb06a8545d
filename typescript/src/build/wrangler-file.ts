/** Finds the Wrangler configuration that a deploy to Cloudflare would use, and selects its environment. */
import { parse as parseJsonc, printParseErrorCode, type ParseError } from 'jsonc-parser';
import { existsSync } from 'node:fs';
import { dirname, join, resolve } from 'node:path';
import { parse as parseToml } from 'smol-toml';
import { z } from 'zod';
import { SETTINGS_SCHEMA, type WranglerSettings } from './settings.js';
import { readTextFile } from './text-file.js';
import { isEmpty, UNINHERITED_NAMES } from './unsupported-settings.js';

/** In Wrangler's order of precedence. */
const FILE_NAMES = ['wrangler.json', 'wrangler.jsonc', 'wrangler.toml'];
/** A tool such as Vite writes it, to point to the configuration that it has generated. */
const REDIRECT_PATH = '.wrangler/deploy/config.json';

const REDIRECT_SCHEMA = z.object({ configPath: z.string() });
const RECORD_SCHEMA = z.record(z.string(), z.unknown());
const FILE_SCHEMA = z.looseObject({
  env: z.record(z.string(), z.looseObject({})).default({}),
  targetEnvironment: z.string().optional(),
});

type RawSettings = Record<string, unknown>;
type Warn = (text: string) => void;

export interface WranglerFile {
  /** The paths of the settings are relative to its directory. */
  readonly path: string;
  /** All settings of the selected environment. */
  readonly input: RawSettings;
  readonly settings: WranglerSettings;
}

function parseJson(text: string): unknown {
  const errors: ParseError[] = [];
  const value: unknown = parseJsonc(text, errors, { allowTrailingComma: true });
  if (errors[0] !== undefined) {
    const lineNumber = text.slice(0, errors[0].offset).split('\n').length;
    throw new Error(`line ${lineNumber}: ${printParseErrorCode(errors[0].error)}`);
  }
  return value;
}

function validateInput<Output>(path: string, schema: z.ZodType<Output>, input: unknown): Output {
  const result = schema.safeParse(input);
  if (!result.success) {
    throw new Error(`${path} is invalid:\n${z.prettifyError(result.error)}`);
  }
  return result.data;
}

function parseFile<Output>(path: string, schema: z.ZodType<Output>): Output {
  const text = readTextFile(path);
  let input: unknown;
  try {
    input = path.endsWith('.toml') ? parseToml(text) : parseJson(text);
  } catch (cause) {
    throw new Error(`${path}: ${(cause as Error).message}`, { cause });
  }
  return validateInput(path, schema, input);
}

/** Merges key by key, so that an environment's own setting does not drop a class's type. */
function mergeSettings(inherited: unknown, own: unknown): unknown {
  const [left, right] = [inherited, own].map((value) => RECORD_SCHEMA.safeParse(value).data);
  if (left === undefined || right === undefined) {
    return own ?? inherited;
  }
  const keys = Object.keys({ ...left, ...right });
  return Object.fromEntries(keys.map((key) => [key, mergeSettings(left[key], right[key])]));
}

/** An empty `name` selects the top level on purpose. */
function readEnvironment(path: string, name: string | undefined, warn: Warn): RawSettings {
  const { env, ...topLevel } = parseFile(path, FILE_SCHEMA);
  const names = Object.keys(env);
  if (!name) {
    if (name === undefined && names.length > 0) {
      warn(`${path}: using the top level; select ${names.join(' or ')} with --env`);
    }
    return topLevel;
  } else if (names.length === 0) {
    warn(`${path} has no environments, so ${name} gets its top level`);
    return topLevel;
  } else if (!names.includes(name)) {
    throw new Error(`${path} has no environment ${name}, only ${names.join(', ')}`);
  }
  const overrides = env[name] ?? {};
  const inherited = Object.entries(topLevel).filter(([key, value]) => {
    if (UNINHERITED_NAMES.has(key) && !(key in overrides) && !isEmpty(value)) {
      warn(`${path}: env.${name} lacks ${key}, and does not inherit it from the top level`);
    }
    return !UNINHERITED_NAMES.has(key);
  });
  const tenure = mergeSettings(topLevel.tenure, overrides.tenure);
  return { ...Object.fromEntries(inherited), ...overrides, tenure };
}

/** A generated configuration has one environment, and lacks the project's `tenure` settings. */
function readGeneratedFile(path: string, sourcePath: string | undefined, name: string | undefined) {
  const { env, ...input } = parseFile(path, FILE_SCHEMA);
  const target = input.targetEnvironment ?? '';
  const source = sourcePath === undefined ? undefined : parseFile(sourcePath, FILE_SCHEMA);
  if (Object.keys(env).length > 0) {
    throw new Error(`${path} is generated, so it must not have env`);
  } else if (name && name !== target && (target || Object.hasOwn(source?.env ?? {}, name))) {
    throw new Error(
      `${path} was generated for ${target || 'the top level'}; generate it again with CLOUDFLARE_ENV=${name}`,
    );
  }
  return { tenure: mergeSettings(source?.tenure, source?.env[target]?.tenure), ...input };
}

export function readWranglerFile(
  directory: string,
  environmentName?: string,
  warn: Warn = () => undefined,
): WranglerFile {
  const sourcePath = FILE_NAMES.map((name) => join(directory, name)).find(existsSync);
  const redirectPath = join(directory, REDIRECT_PATH);
  let path: string;
  let input: RawSettings;
  if (existsSync(redirectPath)) {
    path = resolve(dirname(redirectPath), parseFile(redirectPath, REDIRECT_SCHEMA).configPath);
    warn(
      `using ${path}, as ${redirectPath} directs; run the tool that generates it after each change`,
    );
    input = readGeneratedFile(path, sourcePath, environmentName);
  } else if (sourcePath !== undefined) {
    path = sourcePath;
    input = readEnvironment(path, environmentName, warn);
  } else {
    throw new Error(`${directory} has none of ${FILE_NAMES.join(', ')}`);
  }
  return { path, input, settings: validateInput(path, SETTINGS_SCHEMA, input) };
}
