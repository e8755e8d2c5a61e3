# The CLI and the console: say only what is known

## The problem

Used as a new operator would use it, 0.2.3 gave wrong answers with no packet involved. `vm list -l a -l b` dropped the first filter.
A dead host was "last heard 0 ms ago". With two of three controllers down, `status` blamed healthy hosts and advised declaring
the witnesses off, which is the one act that can let revoked traffic pass. Each is an example of a kind.

## Flags

The options were to make each flag a list, to count repeats in each command, or to wrap every flag of the whole tree once. Only the last covers
commands that are yet to be written, and a test walks the tree to check it. Looking for the kind found two more ways to lose a flag:

- **Empty values.** `--if-match "$ETAG"` with the variable unset made an unconditional apply, `--save ""` printed the secret, and `-l ""` listed every VM.
  At first the exceptions were listed by name. That was wrong within the hour: `token create --group ""` inherited the exception of `vm create`, and made a token
  with no limit. Now a flag may be empty only if it is a description or its own help gives `""` a meaning.
- **Flags that do not apply**, such as `--tenant` with `host list`, or `--no-wait` with `--dry-run`. The environment's settings are exempt, since they are meant for a whole shell.

Exit status 2 for "no" needs `--exit-code`, as in `git diff`. Scripts that run `explain` under `set -e` keep working.

## Unknown is not zero

A host's lag and age are now absent from the JSON when they are not measured. A marker such as -1 would have kept the Go types, but an old program would
print it as a figure. A lag of zero is shown only for a host that holds a lease: nothing waits for a dead one, which does not make it current.

Without a quorum no host can renew, so every host looks late whatever its health. The status then drops all that it infers from hosts, and keeps the roll call of the controllers,
which it makes itself. Even with a quorum, a controller cannot tell off from cut off, so no problem advises `declare-off`. The manual does, together with its condition.

Trying this with two controllers frozen, and not killed, found one more fault. The CLI retries for 5 s and gives a silent controller 2.5 s, so it never asked the third. With five voters, two silent ones
would have failed every command of a working cluster. The client now tries each controller before it gives up.

## Releases

The controller's record in the state was the obvious place for its release. But a 0.2.3 replica stops on a logged command with a field that it does not know, so the first
controller to be upgraded would have stopped the other two. The release travels in the greeting between replicas, which ignores unknown fields. It is then also current, and unknown for a controller that is down.

## Filters and search

The API's filter looks at 1,000 VMs for each page, so as not to hold the state's lock, and may return an empty page with a cursor. The console took that for the end. It now reads on until
its page is full (0.3 s for 20,000 VMs), and a panel rests ten times as long as it took to load.

Search matches the start of a name, not any part of it. That is a seek in indexes that exist, where a substring would be a scan of 120,000 names or a new index to keep on the path of every create.
An operator's search seeks in each tenant, and lets go of the lock after every 50: about 50 ms for 9,000 tenants on a busy machine. An address is one look-up.

## Rules' descriptions

A description lies beside the rules in the group's record, not in `policy.Rule`. So it cannot alter a rule's id, and no message to a host has room for it; a test compares the ledger's bytes with and without.
In a request it is a pointer. A script that adds a rule again must not erase what a person wrote, and must be able to if it means to. A whole list, as in `apply`, replaces all.

## Time at Kestrel's size

Each command and view was timed on three kernel hosts, and on 4,000 simulated ones with 120,000 VMs under 200 changes a second. The 32-core machine was at a load of 30, and of 60 to 150, so the figures are high and noisy.
On the small cluster each took 11 to 28 ms. On the large one, search, `explain`, `owner`, a filtered `audit` and a floating address's move took 20 to 320 ms, and no view of the console over 0.5 s.
Apart from [a whole tenant's quarantine](quarantine.md), the worst were the CLI's own doing. Three runs each, in turn:

| for a tenant of 24,000 VMs | b57764c | de9f540 | cause |
| --- | --- | --- | --- |
| `vm unquarantine` of 1,000 | 4.9, 5.1, 3.0 s | 1.8, 1.7, 3.4 s | It read each VM back in turn, to say what quarantine remains. Now 32 at a time. |
| `audit`, 110,000 lines | 3.3, 3.5, 3.0 s; 116 MB | 1.7, 1.2, 1.5 s; 41 MB | It held the whole trail, which can now be 90 days long. |
| its first line | 1.1, 1.8, 1.3 s | 0.09, 0.10, 0.13 s | The first mend wrote every 1,000 entries and gained nothing here: one entry can have thousands of lines. It counts rows. |
| `vm list` | 1.3, 1.6, 1.2 s | 0.66, 1.0, 0.63 s | The table's writer made a system call for each cell. |
