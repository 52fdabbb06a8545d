import { DurableObject } from 'cloudflare:workers';
import { routePartykitRequest } from 'partyserver';
import type { Env, Scenario } from './environment.js';
import * as gateScenarios from './gate-scenarios.js';
import * as httpScenarios from './http-scenarios.js';
import * as platformScenarios from './platform-scenarios.js';
import * as sqlScenarios from './sql-scenarios.js';
import * as storageScenarios from './storage-scenarios.js';
import * as stubScenarios from './stub-scenarios.js';

export { HibernatingParty, Party } from './party.js';
export { Room } from './room.js';
export { FieldAlarm, Target } from './target.js';

const scenarios: Record<string, Scenario> = {
  ...storageScenarios,
  ...sqlScenarios,
  ...stubScenarios,
  ...httpScenarios,
  ...gateScenarios,
  ...platformScenarios,
};

export class Probe extends DurableObject<Env> {
  async runScenario(name: string, origin: string): Promise<string> {
    try {
      return JSON.stringify(await scenarios[name]?.(this.ctx, this.env, origin));
    } catch (error) {
      return JSON.stringify({ unexpectedError: (error as Error).stack });
    }
  }

  override alarm(): void {
    throw new Error('no scenario waits for this alarm');
  }
}

export default {
  async fetch(request, env) {
    const url = new URL(request.url);
    const [, route = '', name = ''] = url.pathname.split('/');
    switch (route) {
      case 'scenarios': {
        const probe = env.PROBE.get(env.PROBE.newUniqueId());
        return new Response(await probe.runScenario(name, url.searchParams.get('origin') ?? ''));
      }
      case 'rooms':
        return env.ROOM.getByName(name).fetch(request);
      case 'targets':
        return env.TARGET.getByName(name).fetch(request);
      case 'refusal': {
        const { 0: client, 1: server } = new WebSocketPair();
        server.accept();
        server.send(env.GREETING);
        server.close(4001, 'refused');
        return new Response(null, { status: 101, webSocket: client });
      }
      case 'exception':
        throw new Error('thrown by the entry');
      default:
        return (await routePartykitRequest(request, env)) ?? new Response('', { status: 404 });
    }
  },
} satisfies ExportedHandler<Env>;
