/** Runs the build on projects in temporary directories. */
import { spawnSync } from 'node:child_process';
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import { onTestFinished } from 'vitest';

const MAIN = 'export class ChatRoom {} export class HTTPRoom {} export class Chat_Room {}';

/** An object stands for its JSON. */
export type Files = Record<string, string | Buffer | object>;

export function createDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), 'tenure-project-'));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  return directory;
}

export function writeFiles(directory: string, files: Files): void {
  for (const [name, content] of Object.entries(files)) {
    const isRaw = typeof content === 'string' || Buffer.isBuffer(content);
    mkdirSync(dirname(join(directory, name)), { recursive: true });
    writeFileSync(join(directory, name), isRaw ? content : JSON.stringify(content));
  }
}

/** Builds a project whose `wrangler.json` has `settings`, unless `files` replaces it. */
export function buildProject(settings: object, files: Files = {}, environmentName?: string) {
  const directory = createDirectory();
  writeFiles(directory, {
    'main.ts': MAIN,
    'wrangler.json': { main: 'main.ts', ...settings },
    ...files,
  });
  const outputDirectory = createDirectory();
  const buildPath = join(import.meta.dirname, '../build.mjs');
  const { status, stderr } = spawnSync(process.execPath, [buildPath, directory, outputDirectory], {
    encoding: 'utf8',
    env: { ...process.env, CLOUDFLARE_ENV: environmentName },
  });
  const readOutput = (name: string): unknown =>
    JSON.parse(readFileSync(join(outputDirectory, name), 'utf8'));
  const readManifest = () => readOutput('tenure-script.json');
  return { status, stderr: stderr.replaceAll(`${directory}/`, ''), readOutput, readManifest };
}

export function bindClasses(...classNames: string[]) {
  return { durable_objects: { bindings: classNames.map((name) => ({ name, class_name: name })) } };
}
