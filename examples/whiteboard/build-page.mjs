// Bundles the drawing page into the directory given as the first argument. Maven runs it.
import { existsSync, mkdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import '../../tools/install-packages.mjs';

const pageDirectory = join(import.meta.dirname, 'src/main/page');
const outputDirectory = process.argv[2];

const { build } = await import('esbuild');
const { outputFiles } = await build({
  entryPoints: ['index.html', 'style.css', 'main.ts'].map((name) => join(pageDirectory, name)),
  loader: { '.html': 'copy' },
  conditions: ['tenure-source'],
  bundle: true,
  minify: true,
  format: 'esm',
  target: 'es2022',
  outdir: outputDirectory,
  write: false,
});

// An unchanged file keeps its modification time, so that Maven does not rebuild the jar.
mkdirSync(outputDirectory, { recursive: true });
for (const { path, contents } of outputFiles) {
  if (!existsSync(path) || !readFileSync(path).equals(contents)) {
    writeFileSync(path, contents);
  }
}
