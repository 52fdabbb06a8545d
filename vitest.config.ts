import { availableParallelism } from 'node:os';
import { defineConfig } from 'vitest/config';

export default defineConfig({
  resolve: {
    alias: { '@tenure/client': `${import.meta.dirname}/clients/typescript/src/index.ts` },
  },
  test: {
    include: ['{clients,examples,tools/e2e,tools/testing,typescript/test}/**/*.test.ts'],
    exclude: [
      '**/node_modules',
      '**/target',
      '**/dist',
      ...(process.env.LONG_TESTS === '1' ? [] : ['**/yjs-small-heap.test.ts']),
    ],
    // The end-to-end tests each start a cluster of JVMs.
    maxWorkers: Math.ceil(availableParallelism() / 8),
    testTimeout: 120_000,
    hookTimeout: 180_000,
    expect: { poll: { timeout: 60_000 } },
  },
});
