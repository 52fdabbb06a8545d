# Files that `.assetsignore` excludes were served

- **Found by** an independent test.
- **Symptom.** A framework's `_worker.js`, source maps and `_headers` were public.
- **Cause.** The build did not read that file.
- **Fix.** It applies the file with the `ignore` package, also to the targets of symbolic links, omits `_headers` and `_redirects` with a warning, and refuses a `_worker.js` if there is no such file.
- **Cost.** One dependency of the build.
- **Test.** `build.test.ts`.
