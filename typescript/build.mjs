// Usage: node build.mjs PROJECT_DIRECTORY OUTPUT_DIRECTORY
// Node.js 20 cannot run TypeScript, so this compiles src/build in memory and runs it.
import { buildSync } from 'esbuild';
import { createRequire } from 'node:module';
import { join } from 'node:path';
import { compileFunction } from 'node:vm';

const { outputFiles } = buildSync({
  entryPoints: [join(import.meta.dirname, 'src/build/main.ts')],
  bundle: true,
  platform: 'node',
  packages: 'external',
  define: { 'import.meta.dirname': JSON.stringify(join(import.meta.dirname, 'src/build')) },
  write: false,
});
compileFunction(outputFiles[0].text, ['require'])(createRequire(import.meta.url));
