/** One system's figures, as measure.ts writes them and report.ts reads them. */
export interface Measurement {
  /** An open loop at FIXED_RATE. A write that is never confirmed counts with the time it waited. */
  fixedRate: { p50Millis: number; p99Millis: number; failedWrites: number };
  /** The closed-loop phase with the highest throughput. */
  saturation: Saturation;
  /** An open loop at FAILOVER_RATE, in which one of three nodes is killed. */
  failover?: Failover;
}

export interface Failover {
  slowestWriteMillis: number;
  failedWrites: number;
}

export interface Saturation {
  inFlightCount: number;
  writesPerSecond: number;
  failedWrites: number;
  /** The system's own processes, without a bucket and without the load generator. */
  serverCpuMicrosPerWrite: number;
  bucketCpuMicrosPerWrite: number;
}

export const FIXED_RATE = 2500;
export const FAILOVER_RATE = 1000;
export const FAILOVER_SECONDS = 3;
export const BOARD_COUNT = 1000;

export interface Durations {
  warmUpSeconds: number;
  fixedRateSeconds: number;
  saturationSeconds: number;
}

export function selectHighestThroughput(phases: Saturation[]): Saturation {
  return phases.reduce((best, next) => (next.writesPerSecond > best.writesPerSecond ? next : best));
}
