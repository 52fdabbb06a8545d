import { randomBytes } from 'node:crypto';
import { mkdirSync } from 'node:fs';
import { fetchText, HOST, retryUntilSuccess, type Servers } from '../servers.ts';

export interface Bucket {
  name: string;
  endpoint: string;
  region: string;
  accessKeyId: string;
  secretAccessKey: string;
}

/** A local MinIO with one bucket, and no added latency. */
export async function startMinio(servers: Servers): Promise<Bucket> {
  const address = `${HOST}:9000`;
  const bucket = {
    name: 'boards',
    endpoint: `http://${address}`,
    region: 'us-east-1',
    accessKeyId: 'benchmark',
    secretAccessKey: randomBytes(32).toString('hex'),
  };
  mkdirSync(`${servers.dataDirectory}/minio/${bucket.name}`, { recursive: true });
  const pid = servers.startProcess(
    'minio',
    ['minio', 'server', 'minio', '--quiet', '--address', address],
    {
      MINIO_ROOT_USER: bucket.accessKeyId,
      MINIO_ROOT_PASSWORD: bucket.secretAccessKey,
      MINIO_BROWSER: 'off',
      MINIO_UPDATE: 'off',
    },
  );
  servers.trackProcess('bucket', pid);
  await retryUntilSuccess(() => fetchText(`${bucket.endpoint}/minio/health/cluster`));
  return bucket;
}
