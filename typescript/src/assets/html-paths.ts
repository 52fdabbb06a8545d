/** Cloudflare's `html_handling`: each HTML file has one URL, to which its other spellings redirect. */
import type { Site } from './site.js';

type Handling = Site['htmlHandling'];
type FileTest = (path: string) => boolean;

const PAGE_SUFFIX = /(?:\/index\.html|\/index|\/|\.html)?$/;

/** Returns the file that `path` gets if it is not redirected. */
function findServedFile(path: string, handling: Handling, hasFile: FileTest): string | undefined {
  const stem = path.replace(/\/$/, '');
  const [leaf, index] = [`${stem}.html`, `${stem}/index.html`];
  const isDirectory = stem !== path;
  const candidates = {
    'auto-trailing-slash': isDirectory ? [index] : [path, leaf],
    'force-trailing-slash': isDirectory ? [index, leaf] : [path],
    'drop-trailing-slash': path === '/' ? [index] : isDirectory ? [] : [path, leaf, index],
    none: [path],
  };
  return candidates[handling].find(hasFile);
}

/** `path` is decoded. */
export function resolveHtmlPath(
  path: string,
  handling: Handling,
  hasFile: FileTest,
): { file: string } | { redirect: string } | undefined {
  const suffix = PAGE_SUFFIX.exec(path)?.[0] ?? '';
  const isPage = handling !== 'none' && (suffix.endsWith('.html') || !hasFile(path));
  const stem = path.slice(0, path.length - suffix.length);
  const [leaf, index] = [`${stem}.html`, `${stem}/index.html`];
  const pages = hasFile(path) ? [path] : suffix.startsWith('/') ? [index, leaf] : [leaf, index];
  for (const file of isPage ? pages : []) {
    const hasSlash =
      handling === 'auto-trailing-slash' ? file === index : handling === 'force-trailing-slash';
    const url = hasSlash || stem === '' ? `${stem}/` : stem;
    if (findServedFile(url, handling, hasFile) === file) {
      return url === path ? { file } : { redirect: url };
    }
  }
  const file = findServedFile(path, handling, hasFile);
  if (file !== undefined) {
    return { file };
  }
  // A directory's name may end like a page's.
  return isPage && hasFile(`${path}/index.html`) ? { redirect: `${path}/` } : undefined;
}
