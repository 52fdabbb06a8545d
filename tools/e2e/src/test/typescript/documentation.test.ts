import { mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { basename, join } from 'node:path';
import ts from 'typescript';
import { expect, test } from 'vitest';
import { ROOT_DIRECTORY } from './dev-cluster.js';
import { listPages } from './pages.js';

/** Lets a snippet use `client` without creating one. */
const GLOBALS = "declare const client: import('@tenure/client').TenureClient;";

/** Marks a snippet that runs in an object, where Cloudflare's globals replace the browser's. */
const OBJECT_IMPORT = /from '(cloudflare:workers|tenure:objects)'/;

function writeSnippetFiles(outputDirectory: string): string[] {
  return listPages(['docs']).flatMap((page) => {
    const markdown = readFileSync(join(ROOT_DIRECTORY, page), 'utf8');
    return Array.from(
      markdown.matchAll(/^```(?:ts|typescript)\n(.*?)^```/gms),
      ([, code = ''], index) => {
        const path = join(outputDirectory, `${basename(page, '.md')}-${index + 1}.mts`);
        writeFileSync(path, code);
        return path;
      },
    );
  });
}

test('every TypeScript snippet of the documentation passes the strict type check', () => {
  const outputDirectory = join(ROOT_DIRECTORY, 'tools/e2e/target/typescript-snippets');
  rmSync(outputDirectory, { recursive: true, force: true });
  mkdirSync(outputDirectory, { recursive: true });
  const globalsPath = join(outputDirectory, 'globals.d.ts');
  writeFileSync(globalsPath, GLOBALS);
  const snippetPaths = writeSnippetFiles(outputDirectory);
  const config: unknown = JSON.parse(readFileSync(join(ROOT_DIRECTORY, 'tsconfig.json'), 'utf8'));
  const { options } = ts.parseJsonConfigFileContent(config, ts.sys, ROOT_DIRECTORY);

  const objectPaths = snippetPaths.filter((path) => OBJECT_IMPORT.test(readFileSync(path, 'utf8')));
  const clientPaths = snippetPaths.filter((path) => !objectPaths.includes(path));

  const programs = [
    ts.createProgram([globalsPath, ...clientPaths], options),
    ts.createProgram([join(ROOT_DIRECTORY, 'typescript/types/tenure.d.ts'), ...objectPaths], {
      ...options,
      lib: ['lib.es2024.d.ts'],
      types: ['@cloudflare/workers-types'],
    }),
  ];

  expect(clientPaths).not.toHaveLength(0);
  expect(objectPaths).not.toHaveLength(0);
  const diagnostics = programs.flatMap((program) => ts.getPreEmitDiagnostics(program));
  expect(ts.formatDiagnostics(diagnostics, ts.createCompilerHost(options))).toBe('');
});
