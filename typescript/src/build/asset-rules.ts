/** Parses `_redirects` and `_headers`. Like Wrangler, it skips an invalid line with a warning. */
import { existsSync } from 'node:fs';
import { validateHeaderName, validateHeaderValue } from 'node:http';
import { escapePattern, type HeaderRule, type RedirectRule, type Site } from '../assets/site.js';
import { readTextFile } from './text-file.js';

const REDIRECT_STATUSES = ['200', '301', '302', '303', '307', '308'];
const ABSOLUTE_URL = /^https:\/\/(?<host>[^/]+)(?<path>.*)$/;

type Warn = (text: string) => void;

/** `parseLine` throws if the line is invalid. */
function parseLines(path: string, warn: Warn, parseLine: (line: string) => void): void {
  const lines = existsSync(path) ? readTextFile(path).split(/\r\n?|\n/) : [];
  for (const [index, line] of lines.map((text) => text.trim()).entries()) {
    try {
      if (line !== '' && !line.startsWith('#')) {
        parseLine(line);
      }
    } catch (error) {
      warn(`${path}: line ${index + 1} is skipped: ${(error as Error).message}`);
    }
  }
}

function parsePath(text: string): URL {
  return new URL(`http://host/${text.replace(/^\/+/, '')}`);
}

/** `*` matches any text, and `:NAME` any without `separator`. */
function compilePattern(text: string, separator: string): string {
  const parts = text.split(/(\*|:[A-Za-z]\w*)/);
  const names = parts.filter((_, index) => index % 2).map((part) => part.slice(1) || 'splat');
  if (new Set(names).size < names.length) {
    throw new Error(`${text} has a placeholder or * twice`);
  }
  const convertPart = (part: string, index: number) =>
    index % 2 === 0
      ? escapePattern(part)
      : part === '*'
        ? '(?<splat>.*)'
        : `(?<${part.slice(1)}>[^${separator}]+)`;
  return `^${parts.map(convertPart).join('')}$`;
}

export function readRedirectRules(
  path: string,
  htmlHandling: Site['htmlHandling'],
  warn: Warn,
): RedirectRule[] {
  const rules: RedirectRule[] = [];
  parseLines(path, warn, (line) => {
    const [from = '', to, status = '302', ...rest] = line.replace(/\s#.*/, '').trim().split(/\s+/);
    if (to === undefined || rest.length > 0 || !REDIRECT_STATUSES.includes(status)) {
      throw new Error(`expected SOURCE DESTINATION [${REDIRECT_STATUSES.join('|')}]`);
    }
    const isLocal = to.startsWith('/');
    if (from.includes('://') || !(isLocal || (ABSOLUTE_URL.test(to) && status !== '200'))) {
      throw new Error('expected paths; only the destination of a redirect may start with https://');
    }
    const isDirectory = from.endsWith('/*') || (from.endsWith('/') && htmlHandling !== 'none');
    if (isLocal && isDirectory && /\/index(\.html)?$/.test(to)) {
      throw new Error(`${to} redirects to its directory, which would be a loop`);
    }
    const pattern = compilePattern(parsePath(from).pathname, '/');
    rules.push({ pattern, to, status: Number(status) });
  });
  return rules;
}

/** Returns the rules in the order of their URLs, in which Cloudflare applies them. */
export function readHeaderRules(path: string, warn: Warn): HeaderRule[] {
  const rulesByUrl = new Map<string, HeaderRule>();
  let rule: HeaderRule | undefined;
  parseLines(path, warn, (line) => {
    if (/^(\/|\w+:\/\/)/.test(line)) {
      rule = undefined;
      const { host, path: urlPath = line } = ABSOLUTE_URL.exec(line)?.groups ?? {};
      if (host === undefined ? !line.startsWith('/') : /:\d+$/.test(host)) {
        throw new Error('expected a path, or a URL with https:// and no port');
      }
      rule = rulesByUrl.get(line) ?? {
        hostPattern: host && compilePattern(host, '.'),
        pattern: compilePattern(parsePath(urlPath).pathname, '/'),
        removedNames: [],
        headers: [],
      };
      rulesByUrl.set(line, rule);
      return;
    }
    const { removed, name, value } =
      /^(?:! +(?<removed>\S+)|(?<name>[^:]+?)\s*:\s*(?<value>.+))$/.exec(line)?.groups ?? {};
    if (rule !== undefined && removed !== undefined) {
      rule.removedNames.push(removed.toLowerCase());
    } else if (rule !== undefined && name !== undefined && value !== undefined) {
      validateHeaderName(name);
      validateHeaderValue(name, Buffer.from(value).toString('latin1'));
      rule.headers.push([name.toLowerCase(), value]);
    } else {
      throw new Error('expected NAME: VALUE or ! NAME below a valid URL');
    }
  });
  return [...rulesByUrl].sort(([left], [right]) => (left < right ? -1 : 1)).map(([, each]) => each);
}
