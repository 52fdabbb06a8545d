# The test kit, and projects that build without a Tenure repository

## The real core instead of a fake context

A map behind `ObjectContext` would start faster, but would implement rollback, limits, alarms and
subscriptions a second time. The kit runs three simulated nodes of the production core. Ten tests that
each start a host took 2.5 s in total on a busy machine, and the first of them found a real bug in
history reads after a failover.

The cost is time travel: the nodes' timers keep running, so three chat tests, one of which advances a
day, took 19 s. `skipTime` moves only the wall clock, which alarms tolerate because clocks jump in
production too; the same tests take 3.2 s. It is a separate method, because a recurring alarm does
not fire on its schedule during a jump.

## Where `tenure init` gets Tenure's jars

| Option | Problem |
|---|---|
| Install them in the user's Maven repository | Changes state outside the project, and a colleague's clone does not build. |
| A `file:` repository in the project | A mirror of `*` in the user's settings overrides it, and Maven caches a release version forever. |
| Copy them to `lib/` with system scope | The kit's classes are also on the main compile class path. Chosen. |

Only the chosen option was built. Third-party libraries come from Maven Central, in the versions of
the installation that ran `init`.

## Following the tutorial

Run in an empty directory, it went wrong three times: the path of `cluster.json` was wrong; a POST
sent within milliseconds of the kill got "outcome unknown", which the text did not prepare for; and a
client started during the rolling restart got `unknown_type`. The text now covers all three.
