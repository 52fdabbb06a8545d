/** Prints the table and the ratios: report.ts RESULTS_DIRECTORY SYSTEM... */
import { existsSync, readFileSync } from 'node:fs';
import type { Measurement } from './measurement.ts';

const [directory = '', ...systems] = process.argv.slice(2);
const measurements = new Map(
  systems
    .filter((system) => existsSync(`${directory}/${system}.json`))
    .map((system) => [
      system,
      JSON.parse(readFileSync(`${directory}/${system}.json`, 'utf8')) as Measurement,
    ]),
);

function printRow(cells: (string | number)[]): void {
  console.log(`| ${cells.join(' | ')} |`);
}

function printRatios(system: string, tenure: Measurement, peers: Measurement[]): void {
  const bestP99Millis = Math.min(...peers.map((peer) => peer.fixedRate.p99Millis));
  const bestThroughput = Math.max(...peers.map((peer) => peer.saturation.writesPerSecond));
  const latencyRatio = tenure.fixedRate.p99Millis / bestP99Millis;
  const throughputRatio = tenure.saturation.writesPerSecond / bestThroughput;
  console.log(`\n${system}: p99 is ${latencyRatio.toFixed(2)} of the best peer's`);
  console.log(`${throughputRatio.toFixed(1)} times the best peer's writes/s`);
  const etcd = measurements.get('etcd');
  if (etcd) {
    const cpuRatio =
      etcd.saturation.serverCpuMicrosPerWrite / tenure.saturation.serverCpuMicrosPerWrite;
    console.log(`1/${cpuRatio.toFixed(1)} of etcd's CPU per write`);
  }
}

const headings = [
  'System',
  'p50, ms',
  'p99, ms',
  'writes/s',
  'In flight',
  'CPU, µs/write',
  'Bucket CPU, µs/write',
  'Stall after a kill, s',
  'Failed writes',
];
console.log();
printRow(headings);
printRow(headings.map(() => '---'));
for (const [system, { fixedRate, saturation, failover }] of measurements) {
  printRow([
    system,
    fixedRate.p50Millis.toFixed(2),
    fixedRate.p99Millis.toFixed(2),
    saturation.writesPerSecond.toFixed(0),
    saturation.inFlightCount,
    saturation.serverCpuMicrosPerWrite.toFixed(1),
    saturation.bucketCpuMicrosPerWrite.toFixed(1),
    failover ? (failover.slowestWriteMillis / 1000).toFixed(2) : '',
    fixedRate.failedWrites + saturation.failedWrites + (failover?.failedWrites ?? 0),
  ]);
}

const isTenure = ([system]: [string, Measurement]) => system.startsWith('tenure');
const peers = [...measurements].filter((entry) => !isTenure(entry)).map(([, peer]) => peer);
if (peers.length > 0) {
  for (const [system, measurement] of [...measurements].filter(isTenure)) {
    printRatios(system, measurement, peers);
  }
}
console.log(`\nResults and logs: ${directory}`);
const missingSystems = systems.filter((system) => !measurements.has(system));
if (missingSystems.length > 0) {
  console.error(`The ratios are incomplete; not measured: ${missingSystems.join(', ')}`);
  process.exitCode = 1;
}
