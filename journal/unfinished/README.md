# Work that is built and not yet merged

Apply each patch with `git am` on its base, and then rebase it, since the manual was rewritten meanwhile. Each brings its own journal entry, but for the second. Delete it here once it is merged.
None has passed the whole simulation on its last commit, but for the second on an earlier base, and only its author has tried it.

| patch | base | what it does | what is left |
| --- | --- | --- | --- |
| backlog.patch | 076b06d1 | A long backlog is [reviewed no more than a short one](../decisions/backlog.md). | Run the floods, and a whole region that loses a zone. Add its sentence to admission.md. |
| gathering.patch | 076b06d1 | A large tenant's new VMs go to hosts that have it, so a job needs a fifth of the deliveries. | The job is still refused, now for the log's window. In one run p99 before the job was 1,424 ms against 555, and the old code dropped 4,567 allowed probes. Neither is traced. Flood a tenant that is placed so. |
| garbage.patch | 076b06d1 | A tenth less garbage, and a tenth fewer pointers. | No time was measured. It adds `unsafe` code in `cow`. Delete and create tenants during pulls. |
| floods.patch | 076b06d1 | A flood of reads no longer collapses the library's server, unless clients resend every lost read. | It is not ready. Refusals take 1.6 s, and its bound on reads may slow a steady region. The API's tests gave no verdict. It allows a test 2 s where that had 100 ms, which must be undone or replaced by a test as strict. |
| ranges.patch | 076b06d1 | Tenants' own ranges, in every interface. One commit mends an older bug, and can go alone: a change of limits never reached a live move's target. | Two of 120 seeds had a VM probe its own address, and that probe is now skipped, which needs a second reader. Two mutants, the audit, the bridge, the race detector and the API's whole suite have not run. Nothing tests it with a restore, `service:api` or the shield. Terraform's search for leaks ignores ranges. Its first two commits do not build alone. |
