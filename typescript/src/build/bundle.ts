import { build, formatMessages, type BuildFailure, type BuildOptions, type Plugin } from 'esbuild';
import { copyFileSync, readFileSync, writeFileSync } from 'node:fs';
import { createRequire, isBuiltin } from 'node:module';
import { basename, join, posix, resolve } from 'node:path';
import { pathToFileURL } from 'node:url';
import picomatch from 'picomatch';
import { APPLICATION_FILE_NAME, CONFIGURATION_FILE_NAME } from '../configuration.js';
import type { Project } from './project.js';

const WORKER_DIRECTORY = resolve(import.meta.dirname, '../worker');
const requireFromRuntime = createRequire(join(WORKER_DIRECTORY, 'worker.ts'));
const SQLITE_WASM_PATH = requireFromRuntime.resolve('@sqlite.org/sqlite-wasm/sqlite3.wasm');

/** The files in `worker/modules`, which a bundle has as `NAME.mjs`. */
const RUNTIME_MODULES = new Map([
  ['cloudflare:workers', 'cloudflare-workers'],
  ['tenure:objects', 'tenure-objects'],
]);

/** CommonJS dependencies require Node's modules. */
const REQUIRE_BANNER = `import * as __module from 'node:module'; const require = __module.createRequire(import.meta.url);`;

const COMMON_OPTIONS = {
  bundle: true,
  format: 'esm',
  target: 'node20',
  sourcemap: 'linked',
  sourcesContent: false,
  banner: { js: REQUIRE_BANNER },
} as const;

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

/** `reexports` has the source of each module that the runtime provides. */
function createPlugin({ directory, settings }: Project, reexports: Map<string, string>): Plugin {
  const rules = [...settings.rules, ...DEFAULT_RULES].filter(
    ({ type }) => MODULE_EXPRESSIONS[type],
  );
  return {
    name: 'tenure',
    setup(builder) {
      builder.onResolve({ filter: /^(cloudflare|tenure):/ }, ({ path }) => {
        if (path in settings.alias) {
          return undefined;
        }
        return path.startsWith('tenure:') && !reexports.has(path)
          ? { errors: [{ text: `Tenure does not provide the module "${path}"` }] }
          : { path, namespace: reexports.has(path) ? 'runtime' : 'unsupported' };
      });
      // esbuild looks up the names of a CommonJS module at run time, also in its prototype.
      builder.onLoad({ filter: /./, namespace: 'unsupported' }, ({ path }) => ({
        contents: `const { createUnsupportedModule } = require('./modules/unsupported.ts');
          module.exports = Object.create(createUnsupportedModule(${JSON.stringify(path)}));`,
        resolveDir: WORKER_DIRECTORY,
      }));
      // Through a module of the application, so that `require` and `import()` reach the runtime too.
      builder.onLoad({ filter: /./, namespace: 'runtime' }, ({ path }) => ({
        contents: reexports.get(path),
      }));
      builder.onResolve({ filter: /./, namespace: 'runtime' }, ({ path }) => ({
        path,
        external: true,
      }));
      builder.onResolve({ filter: /^[a-z][a-z0-9_:/]*$/ }, ({ path }) =>
        isBuiltin(path) && !(path in settings.alias) ? { path, external: true } : undefined,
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

/** No setting of a project applies here. The modules share the worker's state through chunks. */
async function compileRuntime() {
  const modulePaths = [...RUNTIME_MODULES.values()].map((name) => [name, `./modules/${name}.ts`]);
  const options = {
    ...COMMON_OPTIONS,
    absWorkingDir: WORKER_DIRECTORY,
    outdir: '.',
    outExtension: { '.js': '.mjs' },
    platform: 'node',
    sourceRoot: `${pathToFileURL(WORKER_DIRECTORY).href}/`,
  } as const;
  const worker = await runEsbuild({
    ...options,
    entryPoints: { worker: './main.ts', ...(Object.fromEntries(modulePaths) as object) },
    splitting: true,
    inject: ['./node-globals.ts'],
  });
  const watchdog = await runEsbuild({
    ...options,
    entryPoints: { watchdog: './watchdog-thread.ts' },
  });
  const reexports = [...RUNTIME_MODULES].map(([specifier, name]) => {
    const exportNames = worker.metafile.outputs[`${name}.mjs`]?.exports ?? [];
    // In this form unused names are dropped, so that the code shows which ones the application uses.
    const lines = exportNames.map(
      (key) => `export const ${key} = /* @__PURE__ */ (() => m.${key})();`,
    );
    return [specifier, `import * as m from './${name}.mjs'; ${lines.join('')}`] as const;
  });
  return { files: [...worker.outputFiles, ...watchdog.outputFiles], reexports: new Map(reexports) };
}

/** Writes the worker and the files that it loads. */
export async function bundleWorker(
  project: Project,
  outputDirectory: string,
): Promise<CompiledApplication> {
  const { directory, mainPath, settings, configuration } = project;
  const runtime = await compileRuntime();
  const application = await runEsbuild({
    ...COMMON_OPTIONS,
    entryPoints: [mainPath],
    absWorkingDir: directory,
    // Nothing is written there. It makes the source map's paths relative to the project.
    outfile: join(directory, APPLICATION_FILE_NAME),
    sourceRoot: `${pathToFileURL(directory).href}/`,
    platform: 'browser',
    conditions: ['workerd', 'worker', 'browser'],
    define: { 'process.env.NODE_ENV': '"production"', ...settings.define },
    alias: settings.alias,
    tsconfig: settings.tsconfig,
    jsxFactory: settings.jsx_factory,
    jsxFragment: settings.jsx_fragment,
    loader: { '.js': 'jsx' },
    minify: settings.minify,
    keepNames: settings.keep_names,
    plugins: [createPlugin(project, runtime.reexports)],
  });
  for (const warning of await formatMessages(application.warnings, { kind: 'warning' })) {
    console.error(warning.trimEnd());
  }
  for (const { path, contents } of [...runtime.files, ...application.outputFiles]) {
    writeFileSync(join(outputDirectory, basename(path)), contents);
  }
  writeFileSync(join(outputDirectory, CONFIGURATION_FILE_NAME), JSON.stringify(configuration));
  copyFileSync(SQLITE_WASM_PATH, join(outputDirectory, 'sqlite3.wasm'));
  return {
    exportNames: application.metafile.outputs[APPLICATION_FILE_NAME]?.exports ?? [],
    code: readFileSync(join(outputDirectory, APPLICATION_FILE_NAME), 'utf8'),
  };
}
