/** Builds a Wrangler project into the directory that a node runs. */
import { cpSync, mkdirSync, realpathSync, writeFileSync } from 'node:fs';
import { basename, join, resolve } from 'node:path';
import { bundleWorker } from './bundle.js';
import { readProject } from './project.js';

const PROTOCOL_VERSION = 1;

async function buildProject(projectDirectory: string, outputDirectory: string): Promise<void> {
  const project = readProject(projectDirectory, (text) => console.error(`warning: ${text}`));
  mkdirSync(outputDirectory, { recursive: true });
  const { exportNames, code } = await bundleWorker(project, outputDirectory);
  for (const className of Object.values(project.configuration.classNamesByType)) {
    if (!exportNames.includes(className)) {
      throw new Error(`${project.mainPath} does not export the class ${className}`);
    }
  }
  if (project.assetDirectory !== undefined) {
    cpSync(project.assetDirectory, join(outputDirectory, 'public'), {
      recursive: true,
      dereference: true,
      // The directory may be the project itself, with its secrets and dependencies.
      filter: (path) =>
        path === project.assetDirectory ||
        !/^(\.(?!well-known$)|node_modules$)/.test(basename(path)),
    });
  }
  const hasEntry = exportNames.includes('default');
  const manifest = {
    protocol: PROTOCOL_VERSION,
    hasEntry,
    types: project.types,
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
