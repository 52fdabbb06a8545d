/** The static assets of an application, as the build describes them to the worker. */

export const SITE_FILE_NAME = 'tenure-assets.json';
/** Holds each content once, under its hash. A node keeps these files on its disk. */
export const CONTENT_DIRECTORY_NAME = 'tenure-assets';

export const HTML_HANDLINGS = [
  'auto-trailing-slash',
  'force-trailing-slash',
  'drop-trailing-slash',
  'none',
] as const;
export const NOT_FOUND_HANDLINGS = ['none', 'single-page-application', '404-page'] as const;

export interface AssetFile {
  readonly hash: string;
  readonly byteCount: number;
  readonly contentType: string | null;
}

/** `pattern` is the source of a regular expression for the path. `to` uses its groups as `:NAME`. */
export interface RedirectRule {
  readonly pattern: string;
  readonly to: string;
  /** 200 serves `to` in place of the requested path. */
  readonly status: number;
}

/** The patterns are sources of regular expressions, whose groups the values use as `:NAME`. */
export interface HeaderRule {
  readonly hostPattern: string | undefined;
  readonly pattern: string;
  readonly removedNames: string[];
  readonly headers: [string, string][];
}

export interface Site {
  /** By their decoded paths, which start with a slash. */
  readonly files: [string, AssetFile][];
  readonly htmlHandling: (typeof HTML_HANDLINGS)[number];
  readonly notFoundHandling: (typeof NOT_FOUND_HANDLINGS)[number];
  /** As `run_worker_first` has it. */
  readonly entryFirst: boolean | string[];
  /** Whether a browser's navigation gets the page of `notFoundHandling` instead of the entry. */
  readonly prefersNavigation: boolean;
  readonly redirectRules: RedirectRule[];
  readonly headerRules: HeaderRule[];
}

export function escapePattern(text: string): string {
  return text.replace(/[\\^$.*+?()[\]{}|]/g, '\\$&');
}
