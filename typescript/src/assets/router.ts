/**
 * Decides how a request to static assets is answered, by Cloudflare's rules. The build asks it too,
 * for the answers that a node gives without a worker.
 *
 * Invariant: a file is served only under the one encoding of its URL, so no other spelling can
 * avoid a pattern of `run_worker_first` or `_headers`.
 */
import { resolveHtmlPath } from './html-paths.js';
import { escapePattern, type AssetFile, type Site } from './site.js';

const CACHE_CONTROL = 'public, max-age=0, must-revalidate';
const TEMPORARY_REDIRECT = 307;
export const METHOD_NOT_ALLOWED = 405;

export interface AssetRequest {
  readonly method: string;
  readonly url: URL;
  readonly headers: Pick<Headers, 'get'>;
}

/** Without the headers of `_headers`. */
export interface Resolution {
  readonly status: number;
  readonly file?: AssetFile;
  readonly location?: string;
}

type Groups = Record<string, string | undefined>;

function decodeSegment(segment: string): string {
  try {
    return decodeURIComponent(segment);
  } catch {
    return segment;
  }
}

function decodePath(path: string): string {
  return path.split('/').map(decodeSegment).join('/').replace(/\/+/g, '/');
}

export function encodePath(path: string): string {
  return path.split('/').map(encodeURIComponent).join('/');
}

function fillPlaceholders(text: string, groups: Groups = {}): string {
  return text.replace(/:([A-Za-z]\w*)/g, (placeholder, name: string) =>
    Object.hasOwn(groups, name) ? (groups[name] ?? '') : placeholder,
  );
}

function compileGlobs(globs: string[]): RegExp[] {
  return globs.map((glob) => new RegExp(`^${glob.split('*').map(escapePattern).join('.*')}$`, 's'));
}

export class AssetRouter {
  readonly #site: Site;
  readonly #files: Map<string, AssetFile>;
  readonly #entryPatterns: RegExp[];
  readonly #assetPatterns: RegExp[];
  readonly #redirectRules;
  readonly #headerRules;

  constructor(site: Site) {
    this.#site = site;
    this.#files = new Map(site.files);
    const globs = site.entryFirst === true ? ['/*'] : site.entryFirst || [];
    this.#entryPatterns = compileGlobs(globs.filter((glob) => glob.startsWith('/')));
    this.#assetPatterns = compileGlobs(
      globs.filter((glob) => glob.startsWith('!')).map((glob) => glob.slice(1)),
    );
    this.#redirectRules = site.redirectRules.map((rule) => ({
      ...rule,
      pattern: new RegExp(rule.pattern),
    }));
    this.#headerRules = site.headerRules.map((rule) => ({
      ...rule,
      pattern: new RegExp(rule.pattern),
      hostPattern: rule.hostPattern === undefined ? undefined : new RegExp(rule.hostPattern),
    }));
  }

  /** Resolves a client's request, or returns undefined if the entry answers it. */
  routeRequest(request: AssetRequest): Resolution | undefined {
    const { pathname } = request.url;
    const isExcluded = this.#assetPatterns.some((pattern) => pattern.test(pathname));
    const spellings = [pathname, decodePath(pathname)];
    const isEntryFirst = (pattern: RegExp) => spellings.some((path) => pattern.test(path));
    if (isExcluded) {
      return this.resolveRequest(request);
    } else if (this.#entryPatterns.some(isEntryFirst)) {
      return undefined;
    }
    const { entryFirst, prefersNavigation } = this.#site;
    const isNavigation = prefersNavigation && request.headers.get('sec-fetch-mode') === 'navigate';
    return this.#findResolution(request, Array.isArray(entryFirst) || isNavigation);
  }

  /** Resolves a request that only the assets answer. */
  resolveRequest(request: AssetRequest): Resolution {
    return this.#findResolution(request, true) ?? { status: 404 };
  }

  /** Whether the headers for `path` depend on the request's host. */
  dependsOnHost(path: string): boolean {
    return this.#headerRules.some(({ hostPattern, pattern }) => hostPattern && pattern.test(path));
  }

  /** Returns the headers of the response, with lower-case names. */
  listHeaders({ url, headers }: AssetRequest, resolution: Resolution): Map<string, string> {
    const { status, file, location } = resolution;
    const isPublic = headers.get('authorization') === null && headers.get('range') === null;
    const defaults = Object.entries({
      location,
      etag: file && `"${file.hash}"`,
      'content-type': file?.contentType,
      'cache-control': file && isPublic ? CACHE_CONTROL : undefined,
    });
    const values = new Map(defaults.flatMap(([name, value]) => (value ? [[name, value]] : [])));
    const customNames = new Set<string>();
    for (const rule of this.#headerRules) {
      const hostMatch = (rule.hostPattern ?? /^/).exec(url.hostname);
      const pathMatch = hostMatch && rule.pattern.exec(url.pathname);
      if (pathMatch) {
        rule.removedNames.forEach((name) => values.delete(name));
        for (const [name, template] of rule.headers) {
          const value = fillPlaceholders(template, { ...hostMatch.groups, ...pathMatch.groups });
          const earlier = customNames.has(name) ? values.get(name) : undefined;
          values.set(name, earlier === undefined ? value : `${earlier}, ${value}`);
          customNames.add(name);
        }
      }
    }
    if (status === 404) {
      // During a deploy, another node may have the file.
      values.set('cache-control', 'no-store');
    }
    return values;
  }

  #findResolution({ method, url }: AssetRequest, hasFallback: boolean): Resolution | undefined {
    const redirect = this.#findRedirect(url);
    if (redirect !== undefined && redirect.status !== 200) {
      const { origin, pathname, search, hash } = redirect.target;
      const location = (origin === url.origin ? '' : origin) + pathname + (search || url.search);
      return { status: redirect.status, location: location + hash };
    }
    const { pathname } = redirect?.target ?? url;
    const path = decodePath(pathname);
    const page = resolveHtmlPath(path, this.#site.htmlHandling, (name) => this.#files.has(name));
    const resolution =
      page === undefined
        ? hasFallback && this.#findFallback(path)
        : { status: 200, file: 'file' in page ? this.#files.get(page.file) : undefined };
    if (!resolution) {
      return redirect && { status: 404 };
    } else if (method !== 'GET' && method !== 'HEAD') {
      return { status: METHOD_NOT_ALLOWED };
    }
    const location = encodePath(page && 'redirect' in page ? page.redirect : path);
    return location === pathname
      ? resolution
      : { status: TEMPORARY_REDIRECT, location: location + url.search };
  }

  #findRedirect(url: URL): { status: number; target: URL } | undefined {
    for (const { pattern, to, status } of this.#redirectRules) {
      const match = pattern.exec(url.pathname);
      if (match) {
        const filled = fillPlaceholders(to, match.groups);
        // A placeholder must not turn a path into the URL of another host.
        const target = new URL(to.startsWith('/') ? url.origin + filled : filled);
        if (target.origin === url.origin) {
          target.pathname = target.pathname.replace(/\/+/g, '/');
        }
        return { status, target };
      }
    }
    return undefined;
  }

  #findFallback(path: string): Resolution | undefined {
    if (this.#site.notFoundHandling === 'single-page-application') {
      const file = this.#files.get('/index.html');
      return file && { status: 200, file };
    }
    const segments = this.#site.notFoundHandling === '404-page' ? path.split('/') : [];
    while (segments.pop() !== undefined) {
      const file = this.#files.get(`${segments.join('/')}/404.html`);
      if (file !== undefined) {
        return { status: 404, file };
      }
    }
    return undefined;
  }
}
