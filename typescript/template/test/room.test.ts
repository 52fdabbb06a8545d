import { beforeAll, expect, test } from 'vitest';
import { startCluster, type Cluster } from './cluster.js';

let cluster: Cluster;

beforeAll(async () => {
  cluster = await startCluster();
  return () => cluster.stop();
}, 180_000);

test('a room keeps its messages in order', { timeout: 60_000 }, async () => {
  const url = `${cluster.url}/rooms/test`;
  await fetch(url, { method: 'POST', body: 'first' });
  await fetch(url, { method: 'POST', body: 'second' });

  expect(await (await fetch(url)).json()).toEqual(['first', 'second']);
});
