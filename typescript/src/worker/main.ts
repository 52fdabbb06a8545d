/** The entry point of `worker.mjs`. The application is compiled apart, with the project's settings. */
import { readFileSync } from 'node:fs';
import {
  APPLICATION_FILE_NAME,
  CONFIGURATION_FILE_NAME,
  type ApplicationConfiguration,
} from '../configuration.js';
import { Assets } from './assets.js';
import { env } from './modules/cloudflare-workers.js';
import { createUnsupported } from './modules/unsupported.js';
import { setIdSchemes, type IdScheme } from './stubs/object-id.js';
import type { Request } from './web/http.js';
import { startWorker } from './worker.js';

interface Entry {
  fetch?(request: Request, env: unknown, context: unknown): unknown;
}

/** Returns an entry that asks `assets` before `defaultExport`. */
function prependAssets(assets: Assets, defaultExport: unknown): Entry {
  return {
    fetch(request, env, context) {
      const response = assets.findResponse(request);
      if (response !== undefined) {
        return response;
      }
      const entry = (
        typeof defaultExport === 'function' && !('fetch' in defaultExport)
          ? Reflect.construct(defaultExport, [context, env])
          : defaultExport
      ) as Entry | undefined;
      return entry?.fetch ? entry.fetch(request, env, context) : assets.serveRequest(request);
    },
  };
}

async function loadApplication(): Promise<Record<string, unknown>> {
  const missingNames = configuration.requiredSecrets.filter((name) => !(name in env));
  if (missingNames.length > 0) {
    throw new Error(`the node lacks ${missingNames.join(', ')} of secrets.required`);
  }
  for (const [name, setting] of Object.entries(configuration.unsupportedSettingsByBinding)) {
    env[name] ??= createUnsupported(`env.${name}, a binding of ${setting}`);
  }
  const assets = configuration.assets && new Assets();
  if (configuration.assets?.binding !== undefined) {
    env[configuration.assets.binding] = assets?.binding;
  }
  const url = new URL(APPLICATION_FILE_NAME, import.meta.url);
  const application = (await import(url.href)) as Record<string, unknown>;
  return assets
    ? { ...application, default: prependAssets(assets, application.default) }
    : application;
}

function readJsonFile(name: string): unknown {
  return JSON.parse(readFileSync(new URL(name, import.meta.url), 'utf8'));
}

const configuration = readJsonFile(CONFIGURATION_FILE_NAME) as ApplicationConfiguration;
// The node writes this file.
setIdSchemes(readJsonFile('id-schemes.json') as Record<string, IdScheme>);
startWorker(configuration, loadApplication);
