import { execFile } from 'node:child_process';
import { symlinkSync } from 'node:fs';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { expect, test } from 'vitest';
import {
  findFreePortRange,
  ROOT_DIRECTORY,
  TENURE_COMMAND,
} from '../../tools/e2e/src/test/typescript/dev-cluster.js';
import type { Site } from '../src/assets/site.js';
import { bindClasses, buildProject, createDirectory } from './project-builder.js';

const CURRENT_CLASS = { type: 'durable-object', storage: 'sqlite' };

function renameClass(name: string) {
  return { type: 'durable-object', state: 'renamed', renamed_to: name };
}

function listPublishedNames(readOutput: (name: string) => unknown): string[] {
  return (readOutput('tenure-assets.json') as Site).files.map(([path]) => path.slice(1));
}

test('names a type after its class, or the first name of a renamed class', () => {
  const { stderr, readManifest } = buildProject({
    ...bindClasses('HTTPRoom'),
    migrations: [
      { tag: 'v1', new_classes: ['Lobby'] },
      { tag: 'v2', renamed_classes: [{ from: 'Lobby', to: 'Hall' }] },
      { tag: 'v3', renamed_classes: [{ from: 'Hall', to: 'ChatRoom' }] },
    ],
    tenure: { classes: { HTTPRoom: { access: 'public' } } },
  });

  expect(stderr).toBe('');
  expect(readManifest()).toEqual({
    protocol: 2,
    deletedTypes: [],
    hasEntry: false,
    handlesRestore: false,
    tracksConnections: false,
    types: [
      { type: 'lobby', access: 'none' },
      { type: 'http-room', access: 'public' },
    ],
  });
});

test('asks for the events of only those handlers that the application has', () => {
  const main = `import { TenureObject } from 'tenure:objects';
    export class ChatRoom extends TenureObject { onRestore() {} }`;

  const { readManifest } = buildProject(
    { ...bindClasses('ChatRoom'), minify: true },
    { 'main.ts': main },
  );

  expect(readManifest()).toMatchObject({ handlesRestore: true, tracksConnections: false });
});

test('keeps the type of a class that exports renames, and lists the deleted ones', () => {
  const { readManifest } = buildProject({
    exports: {
      ChatRoom: CURRENT_CLASS,
      Lobby: renameClass('ChatRoom'),
      OldRoom: { type: 'durable-object', state: 'deleted' },
      default: { type: 'worker', cache: { enabled: true } },
    },
    tenure: { deleted_types: ['hall'] },
  });

  expect(readManifest()).toMatchObject({
    types: [{ type: 'lobby' }],
    deletedTypes: ['old-room', 'hall'],
  });
});

test('names each setting that it ignores, unless no one can miss it', () => {
  const { status, stderr, readOutput } = buildProject({
    name: 'irrelevant',
    observability: { enabled: true },
    queues: { producers: [{ binding: 'JOBS', queue: 'jobs' }], consumers: [] },
    triggers: { crons: ['* * * * *'] },
    d1_databases: [],
    ai: { binding: 'AI' },
    tail_consumers: [{ service: 'logs' }],
    future: {},
    compatibility_flags: ['nodejs_compat', 'python_workers'],
    tenure: { ignored_settings: ['triggers'] },
  });

  expect(status).toBe(0);
  expect(Array.from(stderr.matchAll(/support (.*),/g), ([, name]) => name)).toEqual([
    'queues.producers',
    'ai',
    'tail_consumers',
    'future',
    'the flag python_workers',
  ]);
  expect(readOutput('configuration.json')).toHaveProperty('unsupportedSettingsByBinding', {
    JOBS: 'queues.producers',
    AI: 'ai',
  });
});

const ENVIRONMENTS = {
  ...bindClasses('ChatRoom'),
  compatibility_date: '2026-01-01',
  vars: { SKIP_AUTH: 'true' },
  tenure: { classes: { ChatRoom: { type: 'room' } } },
  env: {
    production: {
      ...bindClasses('ChatRoom'),
      tenure: { classes: { ChatRoom: { access: 'public' } } },
    },
    staging: { triggers: { crons: ['* * * * *'] } },
  },
};

test('an environment inherits what it does in Wrangler, and so no vars', () => {
  const { stderr, readOutput } = buildProject(ENVIRONMENTS, {}, 'production');

  expect(stderr).toContain('env.production lacks vars');
  expect(readOutput('configuration.json')).toMatchObject({
    compatibilityDate: '2026-01-01',
    typesByBinding: { ChatRoom: 'room' },
  });
  expect(readOutput('configuration.json')).toHaveProperty('variables', {});
});

test('builds the top level with a warning if no environment is selected, and refuses a misspelled one', () => {
  expect(buildProject(ENVIRONMENTS).stderr).toContain('select production or staging with --env');
  expect(buildProject(ENVIRONMENTS, {}, 'prod')).toMatchObject({
    status: 1,
    stderr: 'error: wrangler.json has no environment prod, only production, staging\n',
  });
});

test("follows a generated configuration, and keeps the project's types", () => {
  const files = {
    '.wrangler/deploy/config.json': { configPath: '../../dist/worker/wrangler.json' },
    'dist/worker/index.js': 'export class ChatRoom {}',
    'dist/client/index.html': '',
    'dist/worker/wrangler.json': {
      ...bindClasses('ChatRoom'),
      main: 'index.js',
      targetEnvironment: 'production',
      no_bundle: true,
      vars: { STAGE: 'production' },
      assets: { directory: '../client' },
      triggers: {},
      cloudchamber: {},
      logfwdr: { bindings: [] },
    },
  };

  const { stderr, readOutput } = buildProject(ENVIRONMENTS, files);

  expect(stderr).not.toContain('does not support');
  expect(readOutput('configuration.json')).toHaveProperty('variables', { STAGE: 'production' });
  expect(readOutput('configuration.json')).toHaveProperty('typesByBinding', { ChatRoom: 'room' });
  expect(listPublishedNames(readOutput)).toEqual(['index.html']);
  expect(buildProject(ENVIRONMENTS, files, 'staging').stderr).toMatch(
    /error: .* was generated for production/,
  );
});

test('publishes no hidden file, dependency or bundle of the asset directory', () => {
  const files = {
    '.dev.vars': '',
    'node_modules/a': '',
    '.well-known/a': '',
    'index.html': '',
    'app.bin': 'PK tenure-script.json',
  };

  const { readOutput } = buildProject({ assets: { directory: '.' } }, files);

  const published = listPublishedNames(readOutput).filter((name) => name in files);
  expect(published).toEqual(['.well-known/a', 'index.html']);
});

test('publishes no file that .assetsignore excludes, and no settings of Wrangler', () => {
  const names = [
    '_headers',
    '_worker.js/a.js',
    'a/b.map',
    'a/_headers',
    'kept.map',
    'a/tmp',
    'tmp/a',
  ];
  const files = Object.fromEntries(names.map((name) => [`site/${name}`, '']));
  const rules = '\ufeff_worker.js\r\n# Maps\r\n*.map\r\n!kept.map\r\ntmp/\r\n';

  const { readOutput } = buildProject(
    { assets: { directory: 'site' } },
    { ...files, 'site/.assetsignore': rules },
  );

  expect(listPublishedNames(readOutput)).toEqual(['a/_headers', 'a/tmp', 'kept.map']);
});

test.each([
  { base: 'TenureObject', hasEntry: true, directFetch: undefined, isFetchStubOnly: true },
  { base: 'TenureObject', hasEntry: true, directFetch: true, isFetchStubOnly: undefined },
  { base: 'TenureObject', hasEntry: false, directFetch: undefined, isFetchStubOnly: undefined },
  { base: 'DurableObject', hasEntry: true, directFetch: undefined, isFetchStubOnly: undefined },
])('decides who reaches fetch: %j', ({ base, hasEntry, directFetch, isFetchStubOnly }) => {
  const main = `import { TenureObject } from 'tenure:objects';
    import { DurableObject } from 'cloudflare:workers';
    export class ChatRoom extends ${base} {} ${hasEntry ? 'export default {};' : ''}`;
  const classes = { ChatRoom: { access: 'rule', direct_fetch: directFetch } };

  const { readManifest } = buildProject(
    { ...bindClasses('ChatRoom'), minify: true, tenure: { classes } },
    { 'main.ts': main },
  );

  expect(readManifest()).toHaveProperty('types', [
    { type: 'chat-room', access: 'rule', isFetchStubOnly },
  ]);
});

test.each([
  ["_worker.js may be the server's code", { assets: { directory: '.' } }, { '_worker.js': '' }],
  ['main.ts does not export the class Missing', bindClasses('Missing'), {}],
  [
    'the type "chat-room" of Chat_Room is also that of ChatRoom',
    bindClasses('ChatRoom', 'Chat_Room'),
    {},
  ],
  ['tenure.classes.Typo is in no binding', { tenure: { classes: { Typo: {} } } }, {}],
  ['Unrecognized key: "acess"', { tenure: { classes: { ChatRoom: { acess: 'rule' } } } }, {}],
  ['wrangler.json: line 2: ValueExpected', {}, { 'wrangler.json': '{\n"main": }' }],
  ['does not support varz;', { varz: { A: 'b' } }, {}],
  ['does not support assets.base_path;', { assets: { directory: '.', base_path: '/a/' } }, {}],
  ['does not support triggers.crons;', { triggers: { crons: ['* * * * *'] } }, {}],
  ['does not support queues.consumers;', { queues: { consumers: [{ queue: 'jobs' }] } }, {}],
  ['does not support build.command;', { build: { command: 'make', cwd: '.' } }, {}],
  [
    'does not support durable_objects.bindings.script_name;',
    { durable_objects: { bindings: [{ name: 'A', class_name: 'ChatRoom', script_name: 'b' }] } },
    {},
  ],
  [
    'does not support migrations.transferred_classes;',
    { migrations: [{ tag: 'v1', transferred_classes: [{ from: 'A', to: 'ChatRoom' }] }] },
    {},
  ],
  ['at exports.A.state', { exports: { A: { ...CURRENT_CLASS, state: 'expecting-transfer' } } }, {}],
  ['exports.A.renamed_to names no current class', { exports: { A: renameClass('B') } }, {}],
  [
    'the type "a" of ChatRoom may instead be that of B',
    {
      exports: { ChatRoom: CURRENT_CLASS, A: renameClass('ChatRoom'), B: renameClass('ChatRoom') },
    },
    {},
  ],
  [
    'the type "chat-room" of ChatRoom may still hold the objects of a deleted class',
    { migrations: [{ tag: 'v2', deleted_classes: ['ChatRoom'], new_classes: ['ChatRoom'] }] },
    {},
  ],
  ['a pattern starts with / or !/', { assets: { directory: '.', run_worker_first: ['a/*'] } }, {}],
  ['needs a default export', { assets: { directory: '.', run_worker_first: true } }, {}],
  ['have the name ChatRoom', { ...bindClasses('ChatRoom'), vars: { ChatRoom: '' } }, {}],
  ['main.ts:1:7', {}, { 'main.ts': 'import "missing";' }],
  ['does not provide the module "tenure:sockets"', {}, { 'main.ts': 'import "tenure:sockets";' }],
])('fails with: %s', (message, settings, files) => {
  const { status, stderr } = buildProject(settings, files);

  expect(stderr).toContain(message);
  expect(status).toBe(1);
});

test('a new project passes its type check and its test', { timeout: 300_000 }, async () => {
  const directory = join(createDirectory(), 'chat');
  const env = {
    ...process.env,
    TENURE_TEST_PORT: String(await findFreePortRange()),
    NO_COLOR: '1',
  };
  const run = promisify(execFile);
  await run(TENURE_COMMAND, ['init', '--language', 'typescript', directory]);
  // The workspace has the template's dependencies.
  symlinkSync(join(ROOT_DIRECTORY, 'node_modules'), join(directory, 'node_modules'));

  await run('npm', ['run', 'check'], { cwd: directory });
  const { stdout } = await run('npm', ['test'], { cwd: directory, env });

  expect(stdout).toMatch(/Tests +1 passed/);
});
