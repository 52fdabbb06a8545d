import { readdirSync } from 'node:fs';
import { join } from 'node:path';
import { ROOT_DIRECTORY } from './dev-cluster.js';

/** Returns the Markdown files of the root and below `directories`, relative to the root. */
export function listPages(directories: string[]): string[] {
  const nestedPaths = directories.flatMap((directory) =>
    readdirSync(join(ROOT_DIRECTORY, directory), { recursive: true, encoding: 'utf8' }).map(
      (path) => join(directory, path),
    ),
  );
  return [...readdirSync(ROOT_DIRECTORY), ...nestedPaths].filter((path) => path.endsWith('.md'));
}
