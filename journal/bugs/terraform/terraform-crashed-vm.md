# Terraform said "No changes" of a crashed VM

*Superseded by [Rule sets](../../decisions/rule-sets.md).*

Suspected from the code, and then shown by killing a VM's process.

**How it showed.** A VM had crashed, its configuration asked for it to run, and an apply said "No changes".

**Cause.** A refresh set `stopped` only for the state `stopped`, so a VM that was down in another way looked like one that runs.

**Fix.** A crashed VM reads as `stopped = true`, with the computed `down` set. So an apply starts it, and fails if it does not come up, or else stops it for good.

**Test.** `TestAnApplyStartsOrStopsAVMThatHasCrashed`.

**Limit.** A VM that has failed, or whose host is away, shows no change. It is asked to run, and does as soon as it can. Read as stopped, it would escape a configuration's stop.

**What failed.** A null `stopped` for any VM that is down, which differs from both values. A model tester of the clients showed that `ignore_changes` then started the VM, since the default replaced the null.
Then `stopped = true` alone. The same model tester showed that a configuration's stop sent nothing, and a drain started the VM again.

**Cost.** Under `ignore_changes`, an apply stops a crashed VM for good, which counts as a change for `replace_triggered_by`.
At first a saved plan also stopped one that had been started since, as another model tester showed. The update now reads the VM first, and stops one that runs only if the configuration says `stopped = true`: `TestAPlanForACrashedVMStopsItOnceItRunsAgainOnlyIfConfigured`.

**A resize.** A model tester of those fixes showed that a saved resize stopped a VM that had been started since, and did not start it again. It now does, and the same test shows that.

**Still open.** An update sees the configuration as written, so a `stopped = true` that is to be ignored stops such a VM: `TestKnownAnIgnoredStopInTheConfigurationStopsAVMThatRunsAgain`.
Without that, a `stopped = true` that is meant was skipped, which is worse. A saved resize of a VM that was stopped by hand, and started since, also leaves it stopped, as in 0.3.0. That has no test.
