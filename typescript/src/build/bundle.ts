import { build, formatMessages, type BuildFailure, type BuildOptions, type Plugin } from 'esbuild';
import { copyFileSync, readFileSync, writeFileSync } from 'node:fs';
import { createRequire, isBuiltin } from 'node:module';
import { basename, dirname, join, posix, resolve } from 'node:path';
import { pathToFileURL } from 'node:url';
import picomatch from 'picomatch';
import type { Project } from './project.js';

const WORKER_DIRECTORY = resolve(import.meta.dirname, '../worker');
const requireFromRuntime = createRequire(join(WORKER_DIRECTORY, 'worker.ts'));
const SQLITE_WASM_PATH = requireFromRuntime.resolve('@sqlite.org/sqlite-wasm/sqlite3.wasm');

const RUNTIME_MODULES = new Map([
  ['cloudflare:workers', join(WORKER_DIRECTORY, 'modules/cloudflare-workers.ts')],
  ['tenure:objects', join(WORKER_DIRECTORY, 'modules/tenure-objects.ts')],
]);

/** Wrangler's, which apply after those of the configuration. */
const DEFAULT_RULES = [
  { type: 'Text', globs: ['**/*.txt', '**/*.html', '**/*.sql'] },
  { type: 'Data', globs: ['**/*.bin'] },
  { type: 'CompiledWasm', globs: ['**/*.wasm'] },
];

function createBytesExpression(path: string): string {
  return `new Uint8Array(Buffer.from("${readFileSync(path, 'base64')}", "base64")).buffer`;
}

const MODULE_EXPRESSIONS: Record<string, ((path: string) => string) | undefined> = {
  Text: (path) => JSON.stringify(readFileSync(path, 'utf8')),
  Data: createBytesExpression,
  CompiledWasm: (path) => `new WebAssembly.Module(${createBytesExpression(path)})`,
};

function createPlugin({ directory, settings }: Project): Plugin {
  const rules = [...settings.rules, ...DEFAULT_RULES].filter(
    ({ type }) => MODULE_EXPRESSIONS[type],
  );
  return {
    name: 'tenure',
    setup(builder) {
      builder.onResolve({ filter: /^(cloudflare|tenure):/ }, ({ path }) =>
        RUNTIME_MODULES.has(path)
          ? { path: RUNTIME_MODULES.get(path) }
          : { errors: [{ text: `Tenure does not provide the module "${path}"` }] },
      );
      builder.onResolve({ filter: /^[a-z][a-z0-9_:/]*$/ }, ({ path }) =>
        isBuiltin(path) && !(path in settings.alias) ? { path, external: true } : undefined,
      );
      // The application's conditions would select the build for browsers.
      builder.onResolve({ filter: /^@sqlite\.org\/sqlite-wasm$/ }, ({ importer }) =>
        importer.startsWith(WORKER_DIRECTORY)
          ? { path: join(dirname(SQLITE_WASM_PATH), 'node.mjs') }
          : undefined,
      );
      builder.onLoad({ filter: /./, namespace: 'file' }, ({ path }) => {
        const relativePath = posix.relative(directory, path).replace(/^(\.\.\/)+/, '');
        const rule = rules.find(({ globs }) =>
          picomatch.isMatch(relativePath, globs, { dot: true }),
        );
        const expression = rule && MODULE_EXPRESSIONS[rule.type]?.(path);
        return expression === undefined ? undefined : { contents: `export default ${expression}` };
      });
    },
  };
}

async function runEsbuild(options: BuildOptions) {
  try {
    return await build({ ...options, metafile: true, write: false, logLevel: 'silent' });
  } catch (cause) {
    const messages = await formatMessages((cause as BuildFailure).errors, { kind: 'error' });
    throw new Error(`the application does not compile\n${messages.join('').trimEnd()}`, { cause });
  }
}

export interface CompiledApplication {
  /** Those of the main module. */
  readonly exportNames: string[];
  /** Without the worker's runtime. */
  readonly code: string;
}

/** Writes the worker and the files that it loads. */
export async function bundleWorker(
  project: Project,
  outputDirectory: string,
): Promise<CompiledApplication> {
  const { directory, mainPath, settings, configuration } = project;
  const options: BuildOptions = {
    absWorkingDir: directory,
    // Nothing is written there. It makes the source map's paths relative to the project.
    outfile: join(directory, 'worker.mjs'),
    bundle: true,
    format: 'esm',
    target: 'node20',
    platform: 'browser',
    conditions: ['workerd', 'worker', 'browser'],
    define: { 'process.env.NODE_ENV': '"production"', ...settings.define },
    alias: settings.alias,
    tsconfig: settings.tsconfig,
    minify: settings.minify,
    keepNames: true,
    plugins: [createPlugin(project)],
  };
  // A dynamic import hides the exports, so the application is also compiled alone.
  const application = await runEsbuild({ ...options, entryPoints: [mainPath] });
  for (const warning of await formatMessages(application.warnings, { kind: 'warning' })) {
    console.error(warning.trimEnd());
  }
  const worker = await runEsbuild({
    ...options,
    stdin: {
      contents: `import { startWorker } from './worker.ts';
        startWorker(${JSON.stringify(configuration)}, () => import(${JSON.stringify(mainPath)}));`,
      resolveDir: WORKER_DIRECTORY,
    },
    // CommonJS dependencies require Node's modules.
    banner: {
      js: `import * as __module from 'node:module'; const require = __module.createRequire(import.meta.url);`,
    },
    sourcemap: 'linked',
    sourceRoot: `${pathToFileURL(directory).href}/`,
    sourcesContent: false,
  });
  const watchdog = await runEsbuild({
    entryPoints: [join(WORKER_DIRECTORY, 'watchdog-thread.ts')],
    outfile: 'watchdog.mjs',
    bundle: true,
    format: 'esm',
    platform: 'node',
  });
  for (const { path, contents } of [...worker.outputFiles, ...watchdog.outputFiles]) {
    writeFileSync(join(outputDirectory, basename(path)), contents);
  }
  copyFileSync(SQLITE_WASM_PATH, join(outputDirectory, 'sqlite3.wasm'));
  return {
    exportNames: Object.values(application.metafile.outputs).flatMap((output) => output.exports),
    code: application.outputFiles.map(({ text }) => text).join(''),
  };
}
