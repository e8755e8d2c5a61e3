# Work that is built and not yet merged

Each patch applies with `git am -3`, and brings its own journal entry. Delete it here once it is merged.

## schedules-and-recovery.patch

It has snapshots on a schedule, `--protect`, `host drain --from-snapshots`, `vm recover` and `--recover auto`, in every interface.
Real guests and a real bucket passed once while a leader and an agent were killed. The disks' simulation passed, and its nine mutants were caught.

Still to run are the whole simulation, the controller's and Terraform's suites, the upgrades, the OpenAPI check, the race detector and the linter. Nobody but its author has tried it.
Not shown with real guests are a power cut, a restore, an upgrade, a schedule that Terraform applies, and many schedules at a fleet's size.
Two choices deserve a second look. Usage bills each snapshot's whole size, shared or not, and one tenant's failing schedule fails the operator's `status`.
After a conflict in a generated file, run `go generate` in `state/model`, `state/apply` and `api/encoded`, in that order.

## first-grant.patch

A session holds no barrier before its first grant, and a cold host catches up in one pull. Half a region's zone came back from a cut in 6.0 and 6.5 s, against 7.6 and 7.9.
Its trace found that most barriers are held by healthy hosts, for 2 to 3 s after a returned host is given a witness's seat.

Two of seven runs lost 1 and 4 leases more than the zone has, and more creates failed, so trace those first. The linter, the older mutants and the tests of clusters have not run.
It replaces two tests of `farBehind` in `pullplan_test.go`, which nobody else has read. `Replica.latest` has no test. Racks do not yet share blocks.
