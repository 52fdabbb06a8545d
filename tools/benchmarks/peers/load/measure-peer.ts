import { fork, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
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
import { sum, type Servers } from '../servers.ts';
import type { Protocol } from './clients.ts';
import type { Phase, PhaseResult } from './generator.ts';

/** A running peer, and the load at which it does best. */
export interface Peer {
  protocol: Protocol;
  ports: number[];
  generatorCount: number;
  inFlightCounts: number[];
  sustainsFixedRate: boolean;
  /** Absent if the system has one node. */
  failover?: NodeFailure;
}

interface NodeFailure {
  serverNames: string[];
  survivingPorts: number[];
}

const ACTIVATION_TIMEOUT_SECONDS = 20;
const WARM_UP_IN_FLIGHT_COUNT = 64;

/** Each spins a core in an open loop, so more would take cores from the servers. */
const OPEN_LOOP_GENERATOR_COUNT = 2;

function runPhase(generators: ChildProcess[], phase: Phase): Promise<PhaseResult[]> {
  return Promise.all(
    generators.map(async (generator) => {
      generator.send(phase);
      const [result] = (await once(generator, 'message')) as [PhaseResult];
      return result;
    }),
  );
}

async function measureClosedLoop(
  servers: Servers,
  generators: ChildProcess[],
  inFlightCount: number,
  seconds: number,
): Promise<Saturation> {
  const cpuBefore = servers.readCpuMicros();
  const [results, cpuAfter] = await Promise.all([
    runPhase(generators, {
      kind: 'closed',
      inFlightCount: Math.ceil(inFlightCount / generators.length),
      seconds,
    }),
    sleep(seconds * 1000).then(() => servers.readCpuMicros()),
  ]);
  const writeCount = sum(results.map((result) => result.confirmedInTimeCount));
  const busyPercent = 100 * Math.max(...results.map((result) => result.busyFraction));
  console.log(
    `  ${inFlightCount} in flight: ${(writeCount / seconds).toFixed(0)} writes/s,`,
    `busiest generator ${busyPercent.toFixed(0)}% busy`,
  );
  return {
    inFlightCount,
    writesPerSecond: writeCount / seconds,
    failedWrites: sum(results.map((result) => result.failedCount)),
    serverCpuMicrosPerWrite: (cpuAfter.server - cpuBefore.server) / Math.max(1, writeCount),
    bucketCpuMicrosPerWrite: (cpuAfter.bucket - cpuBefore.bucket) / Math.max(1, writeCount),
  };
}

async function measureFixedRate(
  generators: ChildProcess[],
  seconds: number,
): Promise<Measurement['fixedRate']> {
  const results = await runPhase(generators.slice(0, OPEN_LOOP_GENERATOR_COUNT), {
    kind: 'open',
    writesPerSecond: FIXED_RATE / OPEN_LOOP_GENERATOR_COUNT,
    seconds,
  });
  const latencies = Float64Array.from(results.flatMap((result) => result.latenciesMillis)).sort();
  const getPercentile = (fraction: number) =>
    latencies[Math.ceil(latencies.length * fraction) - 1] ?? NaN;
  console.log(`  ${FIXED_RATE}/s: p99 ${getPercentile(0.99).toFixed(2)} ms`);
  return {
    p50Millis: getPercentile(0.5),
    p99Millis: getPercentile(0.99),
    failedWrites: sum(results.map((result) => result.failedCount)),
  };
}

async function startGenerators(
  protocol: Protocol,
  ports: number[],
  count: number,
): Promise<ChildProcess[]> {
  const generators = Array.from({ length: count }, () =>
    fork(`${import.meta.dirname}/generator.ts`, [protocol, ...ports.map(String)], {
      serialization: 'advanced',
    }),
  );
  await runPhase(generators, {
    kind: 'activate',
    inFlightCount: 16,
    seconds: ACTIVATION_TIMEOUT_SECONDS,
  });
  return generators;
}

/** The generator enters only at the survivors, so it does not have to notice the failure. */
async function measureFailover(
  servers: Servers,
  protocol: Protocol,
  failure: NodeFailure,
): Promise<Failover> {
  const generators = await startGenerators(protocol, failure.survivingPorts, 1);
  const [results] = await Promise.all([
    runPhase(generators, {
      kind: 'open',
      writesPerSecond: FAILOVER_RATE,
      seconds: FAILOVER_SECONDS,
      retries: true,
    }),
    sleep(1000).then(() => servers.killProcesses(failure.serverNames)),
  ]);
  return {
    slowestWriteMillis: Math.max(...results.flatMap((result) => result.latenciesMillis)),
    failedWrites: sum(results.map((result) => result.failedCount)),
  };
}

export async function measurePeer(
  servers: Servers,
  peer: Peer,
  durations: Durations,
): Promise<Measurement> {
  const generators = await startGenerators(peer.protocol, peer.ports, peer.generatorCount);
  const warmUp = await measureClosedLoop(
    servers,
    generators,
    WARM_UP_IN_FLIGHT_COUNT,
    durations.warmUpSeconds,
  );

  // The fixed rate goes first, on the smallest state, unless it would leave a backlog.
  const earlyFixedRate = peer.sustainsFixedRate
    ? await measureFixedRate(generators, durations.fixedRateSeconds)
    : undefined;
  const phases = [warmUp];
  for (const inFlightCount of peer.inFlightCounts) {
    phases.push(
      await measureClosedLoop(servers, generators, inFlightCount, durations.saturationSeconds),
    );
  }
  const fixedRate =
    earlyFixedRate ?? (await measureFixedRate(generators, durations.fixedRateSeconds));
  generators.forEach((generator) => generator.kill());
  return {
    fixedRate,
    saturation: selectHighestThroughput(phases),
    ...(peer.failover && {
      failover: await measureFailover(servers, peer.protocol, peer.failover),
    }),
  };
}
