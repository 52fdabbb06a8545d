/** The entry point of `worker.mjs`. The application is compiled apart, with the project's settings. */
import { readFileSync } from 'node:fs';
import {
  APPLICATION_FILE_NAME,
  CONFIGURATION_FILE_NAME,
  type ApplicationConfiguration,
} from '../configuration.js';
import { Assets } from './assets.js';
import { installConsole } from './console.js';
import { createEntryHandler, type EntryHandler } from './entry.js';
import { env, exports } from './modules/cloudflare-workers.js';
import { createUnsupported } from './modules/unsupported.js';
import { setIdSchemes, type IdScheme } from './stubs/object-id.js';
import { startWorker } from './worker.js';

/** Returns an entry that asks `assets` before `defaultExport`. */
function prependAssets(assets: Assets, defaultExport: unknown): EntryHandler {
  return {
    fetch(request, env, context) {
      const response = assets.findResponse(request);
      if (response !== undefined) {
        return response;
      }
      const entry = createEntryHandler(defaultExport);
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
  for (const name of Object.keys(application)) {
    exports[name] ??= createUnsupported(`exports.${name}, which is no Durable Object class`);
  }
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
installConsole();
startWorker(configuration, loadApplication);
