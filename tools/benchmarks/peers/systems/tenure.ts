import { execFile } from 'node:child_process';
import { promisify } from 'node:util';
import {
  FAILOVER_RATE,
  FAILOVER_SECONDS,
  FIXED_RATE,
  selectHighestThroughput,
  type Durations,
  type Failover,
  type Measurement,
  type Saturation,
} from '../measurement.ts';

interface BenchReport {
  writesPerSecond: number;
  failedWrites: number;
  confirmMillis: { p50: number; p99: number };
  cpuMicrosPerWrite: number;
  emulatorCores: number;
}

const LAUNCHER = `${import.meta.dirname}/../../../../target/tenure/bin/tenure`;
const IN_FLIGHT_COUNTS = [8192, 32_768];
const JIT_WARM_UP_RATE = 20_000;

/** A third of the sockets are at the killed node, and must move. */
async function measureFailover(durations: Durations, options: string[]): Promise<Failover> {
  const { stdout } = await promisify(execFile)(LAUNCHER, [
    ...['fault-run', 'bench', '--json', '--trials=1', '--skip-reference'],
    `--rate=${FAILOVER_RATE}`,
    `--warm-up=${durations.warmUpSeconds}s`,
    `--fault-duration=${FAILOVER_SECONDS}s`,
    ...options,
  ]);
  const report = JSON.parse(stdout) as { slowestWriteMillis: { max: number } };
  return { slowestWriteMillis: report.slowestWriteMillis.max, failedWrites: 0 };
}

/** Three nodes with default settings, on the emulator with the latency of S3. */
export async function measureTenure(
  directory: string,
  durations: Durations,
  applicationOptions: string[] = [],
): Promise<Measurement> {
  // Throws if an answer was wrong or a write was not confirmed, since the exit code is then 1.
  const runBench = async (rate: number | 'max', seconds: number, option: string) => {
    const { stdout } = await promisify(execFile)(LAUNCHER, [
      'bench-local',
      '--json',
      '--seed=1',
      `--directory=${directory}`,
      `--rates=${JIT_WARM_UP_RATE},${rate}`,
      `--warm-up=${durations.warmUpSeconds}s`,
      `--duration=${seconds}s`,
      option,
      ...applicationOptions,
    ]);
    return JSON.parse(stdout.split('\n')[1] ?? '') as BenchReport;
  };

  const { confirmMillis, failedWrites } = await runBench(
    FIXED_RATE,
    durations.fixedRateSeconds,
    '--pacing=spin',
  );
  console.log(`  ${FIXED_RATE}/s: p99 ${confirmMillis.p99.toFixed(2)} ms`);
  const phases: Saturation[] = [];
  for (const inFlightCount of IN_FLIGHT_COUNTS) {
    const report = await runBench(
      'max',
      durations.saturationSeconds,
      `--in-flight=${inFlightCount}`,
    );
    console.log(`  ${inFlightCount} in flight: ${report.writesPerSecond.toFixed(0)} writes/s`);
    phases.push({
      inFlightCount,
      writesPerSecond: report.writesPerSecond,
      failedWrites: report.failedWrites,
      serverCpuMicrosPerWrite: report.cpuMicrosPerWrite,
      bucketCpuMicrosPerWrite: (1e6 * report.emulatorCores) / report.writesPerSecond,
    });
  }
  return {
    fixedRate: { p50Millis: confirmMillis.p50, p99Millis: confirmMillis.p99, failedWrites },
    saturation: selectHighestThroughput(phases),
    failover: await measureFailover(durations, [`--directory=${directory}`, ...applicationOptions]),
  };
}
