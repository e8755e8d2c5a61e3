# Work that is built and not yet merged

Each patch applies with `git am -3`, and brings its own journal entry. Delete it here once it is merged.

## schedules-and-recovery.patch

It has snapshots on a schedule, `--protect`, `host drain --from-snapshots`, `vm recover` and `--recover auto`, in every interface.
Real guests and a real bucket passed once while a leader and an agent were killed. The disks' simulation passed, and its nine mutants were caught.

Still to run are the whole simulation, the controller's and Terraform's suites, the upgrades, the OpenAPI check, the race detector and the linter. Nobody but its author has tried it.
Not shown with real guests are a power cut, a restore, an upgrade, a schedule that Terraform applies, and many schedules at a fleet's size.
Two choices deserve a second look. Usage bills each snapshot's whole size, shared or not, and one tenant's failing schedule fails the operator's `status`.
After a conflict in a generated file, run `go generate` in `state/model`, `state/apply` and `api/encoded`, in that order.
