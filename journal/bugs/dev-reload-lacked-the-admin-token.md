# The reload of `tenure dev` got 401

- **Found by** an independent test with `TENURE_ADMIN_TOKEN` in its environment.
- **Cause.** The nodes read the token, and `dev` did not send it.
- **Fix.** `dev` parses the nodes' options and variables as they do, so a token in a file or after `--` works too.
- **Test.** `DevCommandTest.deploysAChangedProjectToNodesWithAnAdminToken`.
