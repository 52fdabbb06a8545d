# Some bad options exited with 1

**Found** by an independent test of the operator's commands, by a model. systemd restarted such a node for ever.

**Cause.** The token checks threw an exception that the node command did not treat as a usage error. `--allow-origin` was checked only when the gateway started.

**Fix.** Both are usage errors that name the option. A secret file that cannot be read still exits with 1, because it may be mounted later.

**Cost.** None.

**Test.** `InvalidArgumentsTest.namesAnOptionWithABadValue`.
