# Terraform said "No changes" of a crashed VM

Suspected from the code, and then shown by killing a VM's process.

**How it showed.** A VM had crashed or failed, its configuration asked for it to run, and an apply said "No changes".

**Cause.** A refresh set `stopped` only for the state `stopped`, so a VM that was down in another way looked like one that runs.

**Fix.** A VM that is down, and was not told to stop, has a null `stopped`. That differs from both values, so the apply starts or stops it, and fails if it does not come up.

**Test.** `TestAnApplyStartsOrStopsAVMThatHasCrashed`.

**Cost.** An apply boots a guest that powered itself off, and fails for as long as a VM does. `ignore_changes` cannot keep a null: set `stopped = true`.

**Rejected.** `stopped = true` for such a VM. A configuration that then asked for a stop would show no change, and a failed VM boots by itself when its disk is back.
A VM whose host is away still shows no change: it may be running, and no request could start it.
