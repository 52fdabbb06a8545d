# Building a Wrangler project as Cloudflare would deploy it

## Problem

The build warned about each setting that it ignored. Independent tests by models showed that a warning is not enough: without `run_worker_first` a protected file answered 200,
and with `CLOUDFLARE_ENV=production` the bundle had the development variable `SKIP_AUTH`. `/about` did not find `about.html`, a reload of a single-page application gave 404,
a `define` of `import.meta.url` broke the runtime, and a deploy of 250 MB of assets ended a node with a heap of 512 MiB.

## Settings

The list comes from the schema of Wrangler 4.180. Each setting is in one of five classes, in `unsupported-settings.ts`.

| Class | Examples | Result |
|---|---|---|
| Implemented | `env`, `exports`, `assets`, `secrets.required` | |
| No program can observe it | `routes`, `observability`, `limits`, `no_bundle` | silence |
| An operator may miss it | `tail_consumers`, compatibility flags | a warning |
| A binding | `kv_namespaces`, `r2_buckets`, `ratelimits` | a warning, and a value whose every call throws |
| Anything else | `triggers.crons`, `queues.consumers`, `build.command`, `access`, a misspelling | the build fails, unless `tenure.ignored_settings` names it |

Bindings had three options. Leaving them undefined lets `if (env.LIMITER)` skip a check silently. Failing the build stops programs that ran, such as tldraw's template, whose
boards need no R2. A value that throws does neither. Its cost is that a program with a fallback for a missing binding now has to list it in `tenure.ignored_settings`.

`build.command` is not run, because `tenure dev` would see its output as a change and build again without end.
A generated configuration has only the keys that Wrangler knows, so the `tenure` section is read from the project's own file. Otherwise a type that was set there would change silently.

## Assets

| Option | Against it |
|---|---|
| All routing in the node | It needs a second URL parser that agrees with the worker's, or a spelling of a path avoids `run_worker_first`. `env.ASSETS` needs a new call. |
| All routing in the worker | Every file waits behind a busy object, and costs a round trip to the worker. |
| Routing in TypeScript, with precomputed answers in the node | Chosen. |

The build asks the worker's own router for each file's URL, and lists the answers that depend on nothing but the path, smallest first, up to 16 MiB. The node looks up the raw path in that list,
and passes all else to the worker, which reads the file from the disk. So the rules exist once, and the node's heap is bounded. Neither alternative was built, and no times were measured.
The cost is that a change of only assets now starts new workers, and that assets are unavailable while a starting node waits for the bucket.

The router was compared with the asset worker of Miniflare on 46,512 combinations of files, `html_handling`, `not_found_handling` and path. The first version differed in 216, all with a directory named `x.html`; none differs now.
`_redirects`, `_headers` and `run_worker_first` were compared only by reading. On purpose, a write or an upgrade at a file's path still reaches the entry, where Cloudflare answers 405 or the file,
and a pattern of `run_worker_first` also matches the decoded path.

An earlier node would publish the files that a new bundle protects, or serve none, so such bundles have protocol 2, which it refuses.
A bundle of protocol 1 keeps its assets in the heap, and its deploy is refused above an eighth of it. The node and the gateway no longer hold the first bundle.

## The runtime

The application is compiled into a file of its own, and the runtime without any of the project's settings. esbuild substitutes imports for the runtime's uses of `process`, `Buffer` and `performance`,
which libraries replace with shims. The first form of the bridge, `export * from`, hid which names a program uses, and the build needs that for `TenureObject`. Each name is now a constant that esbuild can drop.

Any other `cloudflare:` module is a CommonJS object whose prototype is a proxy, so it has every name. `caches` and `HTMLRewriter` stay undefined, and `navigator.userAgent` does not name Cloudflare,
because libraries test those and would leave a path that works.

## Left to do

`assets.base_path`, ranges of assets, cron triggers, `script_name`, and transfers of classes fail the build or are absent. `tenure build` still holds a whole bundle in its own heap.
