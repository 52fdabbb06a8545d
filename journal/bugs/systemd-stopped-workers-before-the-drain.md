# The systemd unit ended the workers before the drain

- **Found by** an independent test that sent the unit's signals, without systemd.
- **Symptom.** Running requests of the entry failed in each `systemctl restart`. By reading, a worker that Linux killed for memory stopped the whole node.
- **Cause.** The defaults `KillMode=control-group` and `OOMPolicy=stop` apply to every process of the service.
- **Fix.** `KillMode=mixed` and `OOMPolicy=continue`.
- **Test.** `WorkerReplacementTest.systemdUnitLeavesTheWorkersToTheNode` reads the unit. No test runs systemd.
