/** Starts and measures one system: measure.ts SYSTEM RESULTS_DIRECTORY full|smoke. */
import { writeFileSync } from 'node:fs';
import { measurePeer } from './load/measure-peer.ts';
import type { Durations, Measurement } from './measurement.ts';
import { Servers } from './servers.ts';
import { startEtcd } from './systems/etcd.ts';
import { startRestate } from './systems/restate.ts';
import { startRivet } from './systems/rivet.ts';
import { measureTenure } from './systems/tenure.ts';
import { startWorkerdCluster, startWorkerdWithThreads } from './systems/workerd.ts';

const [system = '', resultsDirectory = '', mode] = process.argv.slice(2);
const durations: Durations =
  mode === 'smoke'
    ? { warmUpSeconds: 1, fixedRateSeconds: 1, saturationSeconds: 2 }
    : { warmUpSeconds: 4, fixedRateSeconds: 10, saturationSeconds: 6 };
const servers = new Servers(`${resultsDirectory}/${system}`);
const bundleOption = `--app=${resultsDirectory}/../${system}.zip`;

async function measureSystem(): Promise<Measurement> {
  switch (system) {
    case 'tenure':
      return measureTenure(`${resultsDirectory}/${system}`, durations);
    case 'tenure-typescript':
      return measureTenure(`${resultsDirectory}/${system}`, durations, [bundleOption]);
    case 'tenure-sql':
      // The generator reads a board back through a subscription, which rows do not have.
      return measureTenure(`${resultsDirectory}/${system}`, durations, [
        bundleOption,
        '--skip-read-back',
      ]);
    case 'etcd':
      return measurePeer(servers, await startEtcd(servers), durations);
    case 'workerd-threads':
      return measurePeer(servers, await startWorkerdWithThreads(servers), durations);
    case 'workerd-cluster':
      return measurePeer(servers, await startWorkerdCluster(servers), durations);
    case 'restate':
      return measurePeer(servers, await startRestate(servers), durations);
    case 'rivet':
      return measurePeer(servers, await startRivet(servers), durations);
    default:
      throw new Error(`unknown system '${system}'`);
  }
}

// The first process of a PID namespace ignores the signals that it does not handle.
process.on('SIGINT', () => process.exit(130));
console.log(system);
writeFileSync(`${resultsDirectory}/${system}.json`, JSON.stringify(await measureSystem(), null, 2));
process.exit(0);
