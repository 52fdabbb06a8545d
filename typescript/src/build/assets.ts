/** Selects the files of `assets.directory`, and writes them with the rules by which they are served. */
import ignore from 'ignore';
import { lookup as lookUpMediaType } from 'mime-types';
import { createHash } from 'node:crypto';
import {
  existsSync,
  mkdirSync,
  readdirSync,
  readFileSync,
  realpathSync,
  statSync,
  writeFileSync,
} from 'node:fs';
import { join, relative, sep } from 'node:path';
import { AssetRouter, encodePath } from '../assets/router.js';
import {
  CONTENT_DIRECTORY_NAME,
  SITE_FILE_NAME,
  type AssetFile,
  type Site,
} from '../assets/site.js';
import { hasFeature, MANIFEST_FILE_NAME } from '../configuration.js';
import { readHeaderRules, readRedirectRules } from './asset-rules.js';
import type { Project } from './project.js';
import { readTextFile } from './text-file.js';

const IGNORE_FILE_NAME = '.assetsignore';
/** Wrangler reads these instead of serving them. */
const [HEADERS_FILE_NAME, REDIRECTS_FILE_NAME] = ['_headers', '_redirects'];
/** A framework puts the server's code there. */
const WORKER_FILE_NAME = '_worker.js';

/** The directory may be the project itself, with its secrets and dependencies. */
const PRIVATE_NAME = /^(\.(?!well-known$)|node_modules$)/;

const PAGES_FILE_NAME = 'tenure-pages.json';
/** What the pages may take of a node's heap, and what one takes besides its content. */
const [MAX_PAGE_BYTES, PAGE_OVERHEAD_BYTES] = [16 << 20, 2 << 10];

/** An answer that a node gives from memory, without a worker, to a GET of `path`. */
interface Page {
  readonly path: string;
  readonly hash: string;
  readonly headers: [string, string][];
}

/** An earlier build's output has the server's code and variables. A ZIP file lists its names as text. */
function isBundle(path: string): boolean {
  const content = readFileSync(path);
  return content.toString('latin1', 0, 2) === 'PK' && content.includes(MANIFEST_FILE_NAME);
}

/** Returns the path of each published file, as its names below `source`. */
function listPublishedFiles(source: string): string[][] {
  const ignorePath = join(source, IGNORE_FILE_NAME);
  const hasIgnoreFile = existsSync(ignorePath);
  if (!hasIgnoreFile && existsSync(join(source, WORKER_FILE_NAME))) {
    throw new Error(
      `${join(source, WORKER_FILE_NAME)} may be the server's code; list it in ${ignorePath}, or create that file empty to publish it`,
    );
  }
  const rules = ignore.default().add([`/${HEADERS_FILE_NAME}`, `/${REDIRECTS_FILE_NAME}`]);
  if (hasIgnoreFile) {
    rules.add(readTextFile(ignorePath));
  }
  const realSource = realpathSync(source);
  const isExcluded = (names: string[], isDirectory: boolean) =>
    names.some((name) => PRIVATE_NAME.test(name)) ||
    rules.ignores(names.join('/') + (isDirectory ? '/' : ''));
  const listChildren = (names: string[]) =>
    readdirSync(join(source, ...names))
      .sort()
      .flatMap((name) => listFiles([...names, name]));
  const listFiles = (names: string[]): string[][] => {
    const path = join(source, ...names);
    const isDirectory = statSync(path, { throwIfNoEntry: false })?.isDirectory() ?? false;
    if (isExcluded(names, isDirectory)) {
      return [];
    }
    // A symbolic link must not publish an excluded file of the directory under another name.
    const realNames = relative(realSource, realpathSync(path)).split(sep);
    if (realNames[0] !== '..' && realNames[0] !== '' && isExcluded(realNames, isDirectory)) {
      return [];
    }
    return isDirectory ? listChildren(names) : isBundle(path) ? [] : [names];
  };
  return listChildren([]);
}

function storeFile(path: string, contentDirectory: string): AssetFile {
  const content = readFileSync(path);
  const hash = createHash('sha256').update(content).digest('hex').slice(0, 32);
  writeFileSync(join(contentDirectory, hash), content);
  const type = lookUpMediaType(path) || null;
  const contentType = type?.startsWith('text/') ? `${type}; charset=utf-8` : type;
  return { hash, byteCount: content.length, contentType };
}

/** Returns the smallest of the answers that depend only on the path. */
function selectPages(site: Site): Page[] {
  const router = new AssetRouter({ ...site, notFoundHandling: 'none' });
  const paths = site.files.flatMap(([path]) => {
    const stem = path.replace(/(\/index)?\.html$/, '');
    return stem === path ? [path] : [path, stem || '/', `${stem}/`];
  });
  const candidates = [...new Set(paths.map(encodePath))].flatMap((path) => {
    const request = { method: 'GET', url: new URL(`http://host${path}`), headers: new Headers() };
    const resolution = router.dependsOnHost(path) ? undefined : router.routeRequest(request);
    return resolution?.file
      ? [{ path, ...resolution.file, headers: router.listHeaders(request, resolution) }]
      : [];
  });
  let totalBytes = 0;
  return candidates
    .sort((left, right) => left.byteCount - right.byteCount)
    .filter(({ byteCount }) => (totalBytes += byteCount + PAGE_OVERHEAD_BYTES) <= MAX_PAGE_BYTES)
    .map(({ path, hash, headers }) => ({
      path,
      hash,
      headers: [...headers].map(([name, value]) => [name, Buffer.from(value).toString('latin1')]),
    }));
}

export function writeAssets(
  { assetDirectory, settings: { assets }, configuration }: Project,
  outputDirectory: string,
  warn: (text: string) => void,
): void {
  if (assetDirectory === undefined || assets === undefined) {
    return;
  }
  const contentDirectory = join(outputDirectory, CONTENT_DIRECTORY_NAME);
  mkdirSync(contentDirectory);
  const htmlHandling = assets.html_handling;
  const site: Site = {
    files: listPublishedFiles(assetDirectory).map((names) => [
      `/${names.join('/')}`,
      storeFile(join(assetDirectory, ...names), contentDirectory),
    ]),
    htmlHandling,
    notFoundHandling: assets.not_found_handling,
    entryFirst: assets.run_worker_first,
    prefersNavigation: hasFeature(configuration, 'navigationPrefersAssets'),
    redirectRules: readRedirectRules(join(assetDirectory, REDIRECTS_FILE_NAME), htmlHandling, warn),
    headerRules: readHeaderRules(join(assetDirectory, HEADERS_FILE_NAME), warn),
  };
  writeFileSync(join(outputDirectory, SITE_FILE_NAME), JSON.stringify(site));
  writeFileSync(join(outputDirectory, PAGES_FILE_NAME), JSON.stringify(selectPages(site)));
}
