/** The Wrangler settings that Tenure implements. */
import { z } from 'zod';
import { HTML_HANDLINGS, NOT_FOUND_HANDLINGS } from '../assets/site.js';

export const TYPE_PATTERN = /^[a-z][a-z0-9-]{0,63}$/;

const names = z.array(z.string()).default([]);
const texts = z.record(z.string(), z.string()).default({});
const typeName = z.string().regex(TYPE_PATTERN);
const durableObject = z.literal('durable-object');

const classExport = z.discriminatedUnion('state', [
  z.object({
    type: durableObject,
    state: z.literal('created').optional(),
    storage: z.string().optional(),
  }),
  z.object({ type: durableObject, state: z.literal('deleted') }),
  z.object({ type: durableObject, state: z.literal('renamed'), renamed_to: z.string() }),
]);

const entryPatterns = z
  .array(z.string().regex(/^!?\//, 'a pattern starts with / or !/'))
  .refine((globs) => globs.some((glob) => glob.startsWith('/')), 'no pattern starts with /');

export const SETTINGS_SCHEMA = z.object({
  main: z.string(),
  compatibility_date: z.iso.date().optional(),
  compatibility_flags: names,
  durable_objects: z
    .object({
      bindings: z.array(z.object({ name: z.string(), class_name: z.string() })).default([]),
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
  exports: z
    .record(
      z.string(),
      z.discriminatedUnion('type', [
        classExport,
        z.object({ type: z.enum(['worker', 'workflow']) }),
      ]),
    )
    .default({}),
  vars: z.record(z.string(), z.unknown()).default({}),
  secrets: z.object({ required: names }).default({ required: [] }),
  assets: z
    .object({
      directory: z.string(),
      binding: z.string().optional(),
      html_handling: z.enum(HTML_HANDLINGS).default('auto-trailing-slash'),
      not_found_handling: z.enum(NOT_FOUND_HANDLINGS).default('none'),
      run_worker_first: z.union([z.boolean(), entryPatterns]).default(false),
    })
    .optional(),
  rules: z
    .array(
      z.object({
        type: z.enum(['Text', 'Data', 'CompiledWasm', 'ESModule', 'CommonJS']),
        globs: z.array(z.string()),
        fallthrough: z.boolean().optional(),
      }),
    )
    .default([]),
  define: texts,
  alias: texts,
  tsconfig: z.string().optional(),
  jsx_factory: z.string().optional(),
  jsx_fragment: z.string().optional(),
  minify: z.boolean().default(false),
  keep_names: z.boolean().default(true),
  // A misspelled setting here could leave a type open, or separate it from its data.
  tenure: z
    .strictObject({
      classes: z
        .record(
          z.string(),
          z.strictObject({
            type: typeName.optional(),
            access: z.enum(['none', 'public', 'rule']).optional(),
            ids: z.enum(['shared', 'distinct']).optional(),
            direct_fetch: z.boolean().optional(),
          }),
        )
        .default({}),
      deleted_types: z.array(typeName).default([]),
      ignored_settings: names,
    })
    .prefault({}),
});

export type WranglerSettings = z.infer<typeof SETTINGS_SCHEMA>;
