/** Builds a Wrangler project into the directory that a node runs. */
import { mkdirSync, realpathSync, writeFileSync } from 'node:fs';
import { join, resolve } from 'node:path';
import { MANIFEST_FILE_NAME } from '../configuration.js';
import { writeAssets } from './assets.js';
import { bundleWorker } from './bundle.js';
import { readProject } from './project.js';

const PROTOCOL_VERSION = 2;

function printWarning(text: string): void {
  console.error(`warning: ${text}`);
}

async function buildProject(projectDirectory: string, outputDirectory: string): Promise<void> {
  const project = readProject(projectDirectory, process.env.CLOUDFLARE_ENV, printWarning);
  mkdirSync(outputDirectory, { recursive: true });
  const { exportNames, code } = await bundleWorker(project, outputDirectory);
  for (const className of Object.values(project.configuration.classNamesByType)) {
    if (!exportNames.includes(className)) {
      throw new Error(`${project.mainPath} does not export the class ${className}`);
    }
  }
  const hasEntry = exportNames.includes('default');
  if (project.settings.assets?.run_worker_first && !hasEntry) {
    throw new Error(`assets.run_worker_first needs a default export of ${project.mainPath}`);
  }
  writeAssets(project, outputDirectory, printWarning);
  // Then a class may have its access only for tenure.v1, while its fetch() trusts the entry.
  const isDirectByDefault = !(hasEntry && code.includes('TenureObject'));
  const manifest = {
    protocol: PROTOCOL_VERSION,
    // The worker also answers for the assets.
    hasEntry: hasEntry || project.assetDirectory !== undefined,
    types: project.types.map(({ type, access, ids, directFetch = isDirectByDefault }) => ({
      type,
      access,
      ids,
      ...(access !== 'none' && !directFetch && { isFetchStubOnly: true }),
    })),
    deletedTypes: project.deletedTypes,
    // These handlers cost records. A class that lacks one ignores its event.
    handlesRestore: code.includes('onRestore'),
    tracksConnections: code.includes('onConnectionLost'),
  };
  writeFileSync(join(outputDirectory, MANIFEST_FILE_NAME), JSON.stringify(manifest));
}

async function runCommand([projectDirectory, outputDirectory]: string[]): Promise<void> {
  if (projectDirectory === undefined || outputDirectory === undefined) {
    throw new Error('usage: node build.mjs PROJECT_DIRECTORY OUTPUT_DIRECTORY');
  }
  await buildProject(realpathSync(projectDirectory), resolve(outputDirectory));
}

runCommand(process.argv.slice(2)).catch((error: unknown) => {
  console.error(`error: ${error instanceof Error ? error.message : String(error)}`);
  process.exitCode = 1;
});
