/** Builds a Wrangler project into the directory that a node runs. */
import { mkdirSync, realpathSync, writeFileSync } from 'node:fs';
import { join, resolve } from 'node:path';
import { copyAssets } from './assets.js';
import { bundleWorker } from './bundle.js';
import { readProject } from './project.js';

const PROTOCOL_VERSION = 1;

function printWarning(text: string): void {
  console.error(`warning: ${text}`);
}

async function buildProject(projectDirectory: string, outputDirectory: string): Promise<void> {
  const project = readProject(projectDirectory, printWarning);
  mkdirSync(outputDirectory, { recursive: true });
  const { exportNames, code } = await bundleWorker(project, outputDirectory);
  for (const className of Object.values(project.configuration.classNamesByType)) {
    if (!exportNames.includes(className)) {
      throw new Error(`${project.mainPath} does not export the class ${className}`);
    }
  }
  if (project.assetDirectory !== undefined) {
    copyAssets(project.assetDirectory, join(outputDirectory, 'public'), printWarning);
  }
  const hasEntry = exportNames.includes('default');
  // Then a class may have its access only for tenure.v1, while its fetch() trusts the entry.
  const isDirectByDefault = !(hasEntry && code.includes('TenureObject'));
  const manifest = {
    protocol: PROTOCOL_VERSION,
    hasEntry,
    types: project.types.map(({ type, access, directFetch = isDirectByDefault }) => ({
      type,
      access,
      ...(access !== 'none' && !directFetch && { isFetchStubOnly: true }),
    })),
    // These handlers cost records. A class that lacks one ignores its event.
    handlesRestore: code.includes('onRestore'),
    tracksConnections: code.includes('onConnectionLost'),
  };
  writeFileSync(join(outputDirectory, 'tenure-script.json'), JSON.stringify(manifest));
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
