# Work that is built and not yet merged

Apply each patch with `git am` on its base, and then rebase it, since the manual was rewritten meanwhile. Each brings its own journal entry, but for the second. Delete it here once it is merged.
None has passed the whole simulation on its last commit, but for the second on an earlier base, and only its author has tried it.

| patch | base | what it does | what is left |
| --- | --- | --- | --- |
| ranges.patch | 076b06d1 | Tenants' own ranges, in every interface. One commit mends an older bug, and can go alone: a change of limits never reached a live move's target. | Two of 120 seeds had a VM probe its own address, and that probe is now skipped, which needs a second reader. Two mutants, the audit, the bridge, the race detector and the API's whole suite have not run. Nothing tests it with a restore, `service:api` or the shield. Terraform's search for leaks ignores ranges. Its first two commits do not build alone. |
