/** Selects the files of `assets.directory` that a node serves. */
import ignore from 'ignore';
import { cpSync, existsSync, readFileSync, realpathSync, statSync } from 'node:fs';
import { join, relative, sep } from 'node:path';

const IGNORE_FILE_NAME = '.assetsignore';
/** Wrangler reads these instead of serving them. */
const SETTING_FILE_NAMES = ['_headers', '_redirects'];
/** A framework puts the server's code there. */
const WORKER_FILE_NAME = '_worker.js';

/** The directory may be the project itself, with its secrets and dependencies. */
const PRIVATE_NAME = /^(\.(?!well-known$)|node_modules$)/;

export function copyAssets(source: string, target: string, warn: (text: string) => void): void {
  const ignorePath = join(source, IGNORE_FILE_NAME);
  const hasIgnoreFile = existsSync(ignorePath);
  if (!hasIgnoreFile && existsSync(join(source, WORKER_FILE_NAME))) {
    throw new Error(
      `${join(source, WORKER_FILE_NAME)} may be the server's code; list it in ${ignorePath}, or create that file empty to publish it`,
    );
  }
  for (const name of SETTING_FILE_NAMES.filter((name) => existsSync(join(source, name)))) {
    warn(`Tenure does not support ${join(source, name)}, and ignores it`);
  }
  const rules = ignore.default().add(SETTING_FILE_NAMES.map((name) => `/${name}`));
  if (hasIgnoreFile) {
    rules.add(readTextFile(ignorePath));
  }
  const realSource = realpathSync(source);
  const isExcluded = (names: string[], isDirectory: boolean) =>
    names.some((name) => PRIVATE_NAME.test(name)) ||
    rules.ignores(names.join('/') + (isDirectory ? '/' : ''));
  const isPublished = (path: string) => {
    const isDirectory = statSync(path, { throwIfNoEntry: false })?.isDirectory() ?? false;
    if (isExcluded(relative(source, path).split(sep), isDirectory)) {
      return false;
    }
    // A symbolic link must not publish an excluded file of the directory under another name.
    const realNames = relative(realSource, realpathSync(path)).split(sep);
    return realNames[0] === '..' || realNames[0] === '' || !isExcluded(realNames, isDirectory);
  };
  cpSync(source, target, {
    recursive: true,
    dereference: true,
    filter: (path) => path === source || isPublished(path),
  });
}

/** Rules in another encoding would exclude nothing. */
function readTextFile(path: string): string {
  try {
    return new TextDecoder('utf-8', { fatal: true }).decode(readFileSync(path));
  } catch (cause) {
    throw new Error(`${path}: ${(cause as Error).message}`, { cause });
  }
}
