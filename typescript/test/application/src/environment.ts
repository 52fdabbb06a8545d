import type { Room } from './room.js';
import type { Probe } from './index.js';
import type { FieldAlarm, Target } from './target.js';

export interface Env {
  GREETING: string;
  PROBE: DurableObjectNamespace<Probe>;
  TARGET: DurableObjectNamespace<Target>;
  FIELD_ALARM: DurableObjectNamespace<FieldAlarm>;
  ROOM: DurableObjectNamespace<Room>;
}

/** Runs in a new object, and returns JSON for the test to check. `origin` is the test's server. */
export type Scenario = (ctx: DurableObjectState, env: Env, origin: string) => unknown;

/** Returns the message of the error that `action` throws or rejects with. */
export async function captureError(action: () => unknown): Promise<string> {
  try {
    await action();
    return 'no error';
  } catch (error) {
    return String(error);
  }
}

export function createTarget(env: Env): DurableObjectStub<Target> {
  return env.TARGET.get(env.TARGET.newUniqueId());
}

export async function waitUntil(isDone: () => boolean | Promise<boolean>): Promise<void> {
  while (!(await isDone())) {
    await scheduler.wait(20);
  }
}
