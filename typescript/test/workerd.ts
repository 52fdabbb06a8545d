import { buildSync } from 'esbuild';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdirSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import {
  connect,
  createServer,
  type AddressInfo,
  type NetConnectOpts,
  type Server,
} from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { pipeline } from 'node:stream';
import { vi } from 'vitest';
import type { WranglerSettings } from '../src/build/settings.js';
import { readWranglerFile } from '../src/build/wrangler-file.js';

const WORKERD_PATH = (createRequire(import.meta.url)('workerd') as { default: string }).default;
/** On Linux, workerd has no network, and reaches the test through Unix sockets. */
const ISOLATION = process.platform === 'linux' ? ['unshare', '--net', '--map-root-user'] : ['env'];

function formatConfiguration(settings: WranglerSettings): string {
  const objects = settings.durable_objects.bindings;
  const bindings = [
    ...objects.map((b) => `(name = "${b.name}", durableObjectNamespace = "${b.class_name}")`),
    ...Object.entries(settings.vars).map(
      ([name, text]) => `(name = "${name}", text = ${JSON.stringify(text)})`,
    ),
  ];
  const namespaces = objects.map(
    (b) => `(className = "${b.class_name}", uniqueKey = "${b.class_name}", enableSql = true)`,
  );
  return `using Workerd = import "/workerd/workerd.capnp";
    const config :Workerd.Config = (
      sockets = [(name = "clients", address = "unix:clients.sock", service = "main", http = ())],
      services = [
        (name = "main", worker = (
          compatibilityDate = "${settings.compatibility_date ?? ''}",
          compatibilityFlags = ${JSON.stringify(settings.compatibility_flags)},
          modules = [(name = "main", esModule = embed "main.js")],
          bindings = [${bindings.join()}],
          durableObjectNamespaces = [${namespaces.join()}],
          durableObjectStorage = (localDisk = "storage"),
        )),
        (name = "storage", disk = (path = "storage", writable = true)),
        (name = "internet", external = (address = "unix:origin.sock", http = ())),
      ],
    );`;
}

function createForwarder(target: NetConnectOpts): Server {
  return createServer((socket) =>
    pipeline(socket, connect(target), socket, () => undefined),
  ).unref();
}

/** Runs a project on Cloudflare's runtime. Every outbound request goes to `originPort`. */
export async function startWorkerd(
  projectDirectory: string,
  originPort: number,
  alias: Record<string, string> = {},
) {
  const directory = mkdtempSync(join(tmpdir(), 'tenure-workerd-'));
  const { settings } = readWranglerFile(projectDirectory);
  buildSync({
    entryPoints: [join(projectDirectory, settings.main)],
    outfile: join(directory, 'main.js'),
    bundle: true,
    format: 'esm',
    external: ['cloudflare:workers', 'node:*'],
    alias,
    target: 'es2024',
  });
  writeFileSync(join(directory, 'config.capnp'), formatConfiguration(settings));
  mkdirSync(join(directory, 'storage'));
  const socketPath = join(directory, 'clients.sock');
  const clients = createForwarder({ path: socketPath }).listen(0, '127.0.0.1');
  const origin = createForwarder({ host: '127.0.0.1', port: originPort });
  origin.listen(join(directory, 'origin.sock'));

  const [command, ...options] = [...ISOLATION, WORKERD_PATH, 'serve', 'config.capnp'];
  const env = { PATH: process.env.PATH, DO_NOT_TRACK: '1' };
  const child = spawn(command, options, {
    cwd: directory,
    env,
    stdio: ['ignore', 'ignore', 'pipe'],
  });
  let output = '';
  child.stderr.on('data', (chunk: Buffer) => (output += chunk.toString()));
  await vi.waitUntil(
    () => {
      if (child.exitCode !== null) {
        throw new Error(`workerd exited with code ${child.exitCode}:\n${output}`);
      }
      return clients.listening && existsSync(socketPath);
    },
    { timeout: 120_000 },
  );
  return {
    url: `http://127.0.0.1:${(clients.address() as AddressInfo).port}`,
    async stop(): Promise<void> {
      if (child.kill('SIGKILL')) {
        await once(child, 'exit');
      }
      clients.close();
      origin.close();
      rmSync(directory, { recursive: true, force: true });
    },
  };
}
