import { execFile, spawnSync } from 'node:child_process';
import {
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from 'node:fs';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import { promisify } from 'node:util';
import { expect, onTestFinished, test } from 'vitest';
import {
  findFreePortRange,
  ROOT_DIRECTORY,
  TENURE_COMMAND,
} from '../../tools/e2e/src/test/typescript/dev-cluster.js';

const MAIN = 'export class ChatRoom {} export class HTTPRoom {} export class Chat_Room {}';

function createDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), 'tenure-project-'));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  return directory;
}

/** Builds a project whose `wrangler.json` has `settings`, unless `files` replaces it. */
function buildProject(settings: object, files: Record<string, string> = {}) {
  const directory = createDirectory();
  const configuration = JSON.stringify({ main: 'main.ts', ...settings });
  for (const [name, text] of Object.entries({
    'main.ts': MAIN,
    'wrangler.json': configuration,
    ...files,
  })) {
    mkdirSync(dirname(join(directory, name)), { recursive: true });
    writeFileSync(join(directory, name), text);
  }
  const outputDirectory = createDirectory();
  const buildPath = join(import.meta.dirname, '../build.mjs');
  const { status, stderr } = spawnSync(process.execPath, [buildPath, directory, outputDirectory], {
    encoding: 'utf8',
  });
  const readManifest = (): unknown =>
    JSON.parse(readFileSync(join(outputDirectory, 'tenure-script.json'), 'utf8'));
  return { status, stderr: stderr.replaceAll(`${directory}/`, ''), outputDirectory, readManifest };
}

function bindClasses(...classNames: string[]) {
  return { durable_objects: { bindings: classNames.map((name) => ({ name, class_name: name })) } };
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
    protocol: 1,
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

test('names each setting that it ignores', () => {
  const { status, stderr } = buildProject({
    name: 'irrelevant',
    r2_buckets: [],
    assets: { directory: '.', binding: 'ASSETS' },
    migrations: [{ tag: 'v1', transferred_classes: [] }],
    compatibility_flags: ['nodejs_compat', 'python_workers'],
  });

  expect(status).toBe(0);
  expect(Array.from(stderr.matchAll(/support (.*),/g), ([, name]) => name)).toEqual([
    'r2_buckets',
    'assets.binding',
    'migrations[0].transferred_classes',
    'the flag python_workers',
  ]);
});

test('publishes no hidden file or dependency of the asset directory', () => {
  const files = { '.dev.vars': '', 'node_modules/a': '', '.well-known/a': '', 'index.html': '' };

  const { outputDirectory } = buildProject({ assets: { directory: '.' } }, files);

  const published = Object.keys(files).filter((name) =>
    existsSync(join(outputDirectory, 'public', name)),
  );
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

  const { outputDirectory, stderr } = buildProject(
    { assets: { directory: 'site' } },
    { ...files, 'site/.assetsignore': rules },
  );

  const published = names.filter((name) => existsSync(join(outputDirectory, 'public', name)));
  expect(published).toEqual(['a/_headers', 'kept.map', 'a/tmp']);
  expect(stderr).toContain('does not support site/_headers');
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
  ['main.ts:1:7', {}, { 'main.ts': 'import "missing";' }],
  [
    'does not provide the module "cloudflare:sockets"',
    {},
    { 'main.ts': 'import "cloudflare:sockets";' },
  ],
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
