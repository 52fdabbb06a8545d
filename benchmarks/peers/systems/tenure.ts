import { execFile } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import {
  FIXED_RATE,
  selectHighestThroughput,
  type Durations,
  type Measurement,
  type Saturation,
} from '../measurement.ts';
import { fetchText, retryUntilSuccess, sum, type CpuMicros, type Servers } from '../servers.ts';

interface Cluster {
  bucket: { endpoint: string; pid: number };
  nodes: { pid: number; url: string; adminUrl: string }[];
}

interface BenchReport {
  writesPerSecond: number;
  failedWrites: number;
  confirmMillis: { p50: number; p99: number };
}

interface Sample {
  writeCount: number;
  cpu: CpuMicros;
}

const LAUNCHER = `${import.meta.dirname}/../../../target/tenure/bin/tenure`;
const IN_FLIGHT_COUNTS = [8192, 32_768];
const JIT_WARM_UP_RATE = 20_000;
const SAMPLE_INTERVAL_MILLIS = 500;

/** Throws if an answer was wrong or a write was not confirmed, since bench then exits with 1. */
async function runBench(
  cluster: Cluster,
  warmUpSeconds: number,
  seconds: number,
  options: string[],
): Promise<BenchReport> {
  const { stdout } = await promisify(execFile)(LAUNCHER, [
    'bench',
    `--url=${cluster.nodes.map((node) => node.url).join()}`,
    '--profile=simple',
    `--warm-up=${warmUpSeconds}s`,
    `--duration=${seconds}s`,
    '--json',
    ...options,
  ]);
  return JSON.parse(stdout) as BenchReport;
}

async function takeSample(servers: Servers, cluster: Cluster): Promise<Sample> {
  const pages = await Promise.all(
    cluster.nodes.map((node) => fetchText(`${node.adminUrl}/metrics`)),
  );
  const counts = pages.map((page) => Number(/^tenure_writes_total (\S+)$/m.exec(page)?.[1]));
  return { writeCount: sum(counts), cpu: servers.readCpuMicros() };
}

/** Returns CPU per write over the later part of the load, without the set-up and the read-back. */
function computeCpuPerWrite(samples: Sample[]): CpuMicros {
  const firstCount = samples[0]?.writeCount ?? 0;
  const lastCount = samples.at(-1)?.writeCount ?? 0;
  const start = samples.find((sample) => sample.writeCount > (2 * firstCount + lastCount) / 3);
  const end = samples.findLast((sample) => sample.writeCount < lastCount);
  if (!start || !end || end.writeCount <= start.writeCount) {
    throw new Error(`too few samples under load: ${JSON.stringify(samples)}`);
  }
  const writeCount = end.writeCount - start.writeCount;
  return {
    server: (end.cpu.server - start.cpu.server) / writeCount,
    bucket: (end.cpu.bucket - start.cpu.bucket) / writeCount,
  };
}

async function measureClosedLoop(
  servers: Servers,
  cluster: Cluster,
  inFlightCount: number,
  durations: Durations,
): Promise<Saturation> {
  const samples = [await takeSample(servers, cluster)];
  const run = runBench(cluster, durations.warmUpSeconds, durations.saturationSeconds, [
    '--rate=max',
    `--in-flight=${inFlightCount}`,
  ]);
  let report: BenchReport | undefined;
  while (!report) {
    report = await Promise.race([run, sleep(SAMPLE_INTERVAL_MILLIS, undefined)]);
    samples.push(await takeSample(servers, cluster));
  }
  const cpu = computeCpuPerWrite(samples);
  console.log(`  ${inFlightCount} in flight: ${report.writesPerSecond.toFixed(0)} writes/s`);
  return {
    inFlightCount,
    writesPerSecond: report.writesPerSecond,
    failedWrites: report.failedWrites,
    serverCpuMicrosPerWrite: cpu.server,
    bucketCpuMicrosPerWrite: cpu.bucket,
  };
}

/** Three nodes with default settings, on the emulator with the latency of S3. */
export async function measureTenure(servers: Servers, durations: Durations): Promise<Measurement> {
  servers.startProcess('dev', [LAUNCHER, 'dev', '--nodes=3', '--data-dir=.']);
  const cluster = await retryUntilSuccess(
    () => JSON.parse(readFileSync(`${servers.dataDirectory}/cluster.json`, 'utf8')) as Cluster,
  );
  servers.trackProcess('bucket', cluster.bucket.pid);
  cluster.nodes.forEach((node) => servers.trackProcess('server', node.pid));
  await fetchText(`${cluster.bucket.endpoint}/_faults`, 'PUT', { latencyProfile: 's3' });

  const { warmUpSeconds, fixedRateSeconds } = durations;
  await runBench(cluster, warmUpSeconds, warmUpSeconds, [`--rate=${JIT_WARM_UP_RATE}`]);
  const report = await runBench(cluster, warmUpSeconds, fixedRateSeconds, [`--rate=${FIXED_RATE}`]);
  console.log(`  ${FIXED_RATE}/s: p99 ${report.confirmMillis.p99.toFixed(2)} ms`);
  const phases = [];
  for (const inFlightCount of IN_FLIGHT_COUNTS) {
    phases.push(await measureClosedLoop(servers, cluster, inFlightCount, durations));
  }
  return {
    fixedRate: {
      p50Millis: report.confirmMillis.p50,
      p99Millis: report.confirmMillis.p99,
      failedWrites: report.failedWrites,
    },
    saturation: selectHighestThroughput(phases),
  };
}
