/** Reads and validates the settings of a Wrangler configuration that Tenure supports. */
import { parse as parseJsonc, printParseErrorCode, type ParseError } from 'jsonc-parser';
import { existsSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { parse as parseToml } from 'smol-toml';
import { z } from 'zod';

/** In Wrangler's order of precedence. */
const FILE_NAMES = ['wrangler.json', 'wrangler.jsonc', 'wrangler.toml'];

/** These concern only Cloudflare's account, tools or dashboard. */
const IRRELEVANT_SETTINGS = new Set(
  `$schema name account_id workers_dev preview_urls send_metrics upload_source_maps keep_vars`.split(
    ' ',
  ),
);

export const TYPE_PATTERN = /^[a-z][a-z0-9-]{0,63}$/;

const names = z.array(z.string()).default([]);
const texts = z.record(z.string(), z.string()).default({});

const schema = z.object({
  main: z.string(),
  compatibility_date: z.iso.date().optional(),
  compatibility_flags: names,
  durable_objects: z
    .object({
      bindings: z.array(
        z.object({ name: z.string(), class_name: z.string(), script_name: z.string().optional() }),
      ),
    })
    .default({ bindings: [] }),
  migrations: z
    .array(
      z.object({
        tag: z.string(),
        new_classes: names,
        new_sqlite_classes: names,
        deleted_classes: names,
        renamed_classes: z.array(z.object({ from: z.string(), to: z.string() })).default([]),
      }),
    )
    .default([]),
  vars: z.record(z.string(), z.unknown()).default({}),
  assets: z.object({ directory: z.string() }).optional(),
  rules: z
    .array(
      z.object({
        type: z.string(),
        globs: z.array(z.string()),
        fallthrough: z.boolean().optional(),
      }),
    )
    .default([]),
  define: texts,
  alias: texts,
  tsconfig: z.string().optional(),
  minify: z.boolean().default(false),
  // A misspelled setting here could leave a type open, or separate it from its data.
  tenure: z
    .strictObject({
      classes: z.record(
        z.string(),
        z.strictObject({
          type: z.string().regex(TYPE_PATTERN).optional(),
          access: z.enum(['none', 'public', 'rule']).optional(),
          direct_fetch: z.boolean().optional(),
        }),
      ),
    })
    .default({ classes: {} }),
});

export type WranglerSettings = z.infer<typeof schema>;

function parseJson(text: string): unknown {
  const errors: ParseError[] = [];
  const value: unknown = parseJsonc(text, errors, { allowTrailingComma: true });
  if (errors[0] !== undefined) {
    const lineNumber = text.slice(0, errors[0].offset).split('\n').length;
    throw new Error(`line ${lineNumber}: ${printParseErrorCode(errors[0].error)}`);
  }
  return value;
}

/** Returns the paths that are in `input` and that the schema has dropped from `output`. */
function findDroppedPaths(input: unknown, output: unknown, path = ''): string[] {
  if (
    typeof input !== 'object' ||
    input === null ||
    typeof output !== 'object' ||
    output === null
  ) {
    return [];
  }
  return Object.entries(input).flatMap(([key, value]) => {
    const childPath = Array.isArray(input) ? `${path}[${key}]` : path ? `${path}.${key}` : key;
    return key in output
      ? findDroppedPaths(value, Reflect.get(output, key), childPath)
      : [childPath];
  });
}

export function readWranglerFile(directory: string): {
  path: string;
  settings: WranglerSettings;
  unsupportedPaths: string[];
} {
  const path = FILE_NAMES.map((name) => join(directory, name)).find(existsSync);
  if (path === undefined) {
    throw new Error(`${directory} has none of ${FILE_NAMES.join(', ')}`);
  }
  let input: unknown;
  try {
    const text = new TextDecoder('utf-8', { fatal: true }).decode(readFileSync(path));
    input = path.endsWith('.toml') ? parseToml(text) : parseJson(text);
  } catch (cause) {
    throw new Error(`${path}: ${(cause as Error).message}`, { cause });
  }
  const { data, error } = schema.safeParse(input);
  if (error !== undefined) {
    throw new Error(`${path} is invalid:\n${z.prettifyError(error)}`);
  }
  const unsupportedPaths = findDroppedPaths(input, data).filter(
    (name) => !IRRELEVANT_SETTINGS.has(name),
  );
  return { path, settings: data, unsupportedPaths };
}
