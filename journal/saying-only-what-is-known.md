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
