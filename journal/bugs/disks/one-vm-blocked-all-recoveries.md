# One VM that did not fit kept a drain from recovering any

Found by a model that ran release 0.6.0 as a hoster would.

**How it showed.** One tenant's spread group made `host drain --from-snapshots` fail with `no_capacity` for every tenant.

**Cause.** It placed all VMs or none, as a plain drain does.

**Fix.** It recovers those that fit, and names the others with the cause. It is still refused if none fits.

**Tests.** `TestADrainFromSnapshotsRecoversTheVMsThatFit`.

**Cost.** None.
