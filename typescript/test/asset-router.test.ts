/** The expected values are those of the tables in Cloudflare's documentation. */
import { expect, test } from 'vitest';
import { AssetRouter, type Resolution } from '../src/assets/router.js';
import type { Site } from '../src/assets/site.js';
import { buildProject } from './project-builder.js';

const FILE_NAMES = ['/index.html', '/file.html', '/dir/index.html', '/dir/404.html', '/é/a.txt'];

function createRouter(site: Partial<Site>): AssetRouter {
  return new AssetRouter({
    files: FILE_NAMES.map((name) => [name, { hash: name, byteCount: 0, contentType: null }]),
    htmlHandling: 'auto-trailing-slash',
    notFoundHandling: 'none',
    entryFirst: false,
    prefersNavigation: true,
    redirectRules: [],
    headerRules: [],
    ...site,
  });
}

function createRequest(target: string, headers: Record<string, string> = {}) {
  const url = new URL(target.startsWith('/') ? `https://app.example${target}` : target);
  return { method: 'GET', url, headers: new Headers(headers) };
}

function formatResolution(resolution: Resolution | undefined): string {
  const { status = 'entry', file, location = '' } = resolution ?? {};
  return `${status} ${file?.hash ?? location}`.trim();
}

function buildRouter(files: Record<string, string>) {
  const { stderr, readOutput } = buildProject({ assets: { directory: '.' } }, files);
  const { redirectRules, headerRules } = readOutput('tenure-assets.json') as Site;
  const skippedLines = Array.from(stderr.matchAll(/line (\d+) is skipped/g), ([, line]) => line);
  return { router: createRouter({ redirectRules, headerRules }), skippedLines };
}

test.each([
  ['/file', '200 /file.html', '307 /file/', '200 /file.html', 'entry'],
  ['/file.html?a', '307 /file?a', '307 /file/?a', '307 /file?a', '200 /file.html'],
  ['/file/', '307 /file', '200 /file.html', '307 /file', 'entry'],
  ['/file/index', '307 /file', '307 /file/', '307 /file', 'entry'],
  ['/file/index.html', '307 /file', '307 /file/', '307 /file', 'entry'],
  ['/dir', '307 /dir/', '307 /dir/', '200 /dir/index.html', 'entry'],
  ['/dir.html', '307 /dir/', '307 /dir/', '307 /dir', 'entry'],
  ['/dir/', '200 /dir/index.html', '200 /dir/index.html', '307 /dir', 'entry'],
  ['/dir/index', '307 /dir/', '307 /dir/', '307 /dir', 'entry'],
  ['/dir/index.html', '307 /dir/', '307 /dir/', '307 /dir', '200 /dir/index.html'],
  ['/', '200 /index.html', '200 /index.html', '200 /index.html', 'entry'],
  ['/index.html', '307 /', '307 /', '307 /', '200 /index.html'],
])('answers %s in each html_handling', (path, ...expected) => {
  const modes = [
    'auto-trailing-slash',
    'force-trailing-slash',
    'drop-trailing-slash',
    'none',
  ] as const;

  const routers = modes.map((htmlHandling) => createRouter({ htmlHandling }));

  const resolutions = routers.map((router) => router.routeRequest(createRequest(path)));
  expect(resolutions.map(formatResolution)).toEqual(expected);
});

test.each<[Partial<Site>, string, string, string]>([
  [{ notFoundHandling: 'single-page-application' }, '/a/b', 'navigate', '200 /index.html'],
  [{ notFoundHandling: 'single-page-application' }, '/a/b', 'cors', 'entry'],
  [
    { notFoundHandling: 'single-page-application', prefersNavigation: false },
    '/a',
    'navigate',
    'entry',
  ],
  [
    { notFoundHandling: 'single-page-application', entryFirst: ['/api/*'] },
    '/a',
    'cors',
    '200 /index.html',
  ],
  [
    { notFoundHandling: 'single-page-application', entryFirst: ['/api/*'] },
    '/api/a',
    'navigate',
    'entry',
  ],
  [{ notFoundHandling: '404-page' }, '/dir/a/b', 'navigate', '404 /dir/404.html'],
  [{ notFoundHandling: '404-page' }, '/a', 'navigate', 'entry'],
  [{ entryFirst: true }, '/file', 'navigate', 'entry'],
  [{ entryFirst: ['/*', '!/dir/*'] }, '/dir/', 'cors', '200 /dir/index.html'],
  [{ entryFirst: ['/*', '!/dir/*'] }, '/dir/missing', 'cors', '404'],
])('with %j, answers %s in the mode %s with %s', (site, path, mode, expected) => {
  const request = createRequest(path, { 'sec-fetch-mode': mode });

  expect(formatResolution(createRouter(site).routeRequest(request))).toBe(expected);
});

test.each([
  '/%C3%A9/a.txt',
  '/%c3%a9/a.txt',
  '//é//a.txt',
  '/é%2Fa.txt',
  '/dir/../é/a.txt',
  '/dir/%2e%2e/é\\a.txt',
  '/dir/..%2Fé/a.txt',
  '/%66ile',
  '/file.html',
])('serves no file that run_worker_first protects as %s', (path) => {
  const router = createRouter({ entryFirst: ['/é/*', '/file', '!/dir/*'] });

  expect(router.routeRequest(createRequest(path))?.file).toBeUndefined();
});

test('applies the first matching rule of _redirects, and skips invalid lines', () => {
  const { router, skippedLines } = buildRouter({
    _redirects: [
      '\ufeff# A comment',
      '/file /new 301 # It wins over the file.',
      '/café /menu?day=1#top',
      '/blog/:year/:slug  https://blog.example/:slug-:year 308',
      '/old/* /:splat',
      '/app/* /dir/ 200',
      '/gone /missing 200',
      '/* /index.html 200',
      '/a /b 404',
      '/proxy https://other.example/ 200',
    ].join('\r\n'),
  });
  const paths = [
    '/file?a',
    '/café?a',
    '/blog/2026/x',
    '/old//other.example',
    '/app/a',
    '/gone',
    '/a',
  ];

  expect(paths.map((path) => formatResolution(router.routeRequest(createRequest(path))))).toEqual([
    '301 /new?a',
    '302 /menu?day=1#top',
    '308 https://blog.example/x-2026',
    '302 /other.example',
    '200 /dir/index.html',
    '404',
    'entry',
  ]);
  expect(skippedLines).toEqual(['8', '9', '10']);
});

test('applies every matching rule of _headers', () => {
  const { router, skippedLines } = buildRouter({
    _headers: `/*
        X-Robots-Tag: nosnippet
        Content-Security-Policy: default-src 'self'
      /dir/:name
        X-Robots-Tag: noindex
        Cache-Control: max-age=60
        ! Content-Security-Policy
        X-Name: :name
        Invalid Name: value
      https://:tenant.example/*
        X-Tenant: :tenant
      https://app.example:8443/*
        X-Skipped: true`,
  });
  const request = createRequest('/dir/404');

  expect(Object.fromEntries(router.listHeaders(request, router.resolveRequest(request)))).toEqual({
    etag: '"/dir/404.html"',
    'cache-control': 'max-age=60',
    'x-robots-tag': 'nosnippet, noindex',
    'x-name': '404',
    'x-tenant': 'app',
  });
  expect(skippedLines).toEqual(['9', '12', '13']);
});
