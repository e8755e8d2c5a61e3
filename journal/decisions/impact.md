# What a change revokes, grants and costs

## The problem

"Does this revoke?" had eight answers, and a change had three sizes. Each was a `switch` over the 21 pointers of `Edit`, in eleven files, which the compiler could not check.
They disagreed: releasing an address was a revocation to the client but not to the server, and moving a VM was one to the ledger but not to the queue.

## Options

| option | why not, or why |
| --- | --- |
| A dry run of every change before it is logged | It is exact, but doubles the work of the commonest change, and needs the state. |
| `Edit` as an interface, with a type for each kind | It changes the encoding of every logged command. |
| Keep the struct for the log, and map it once to a type for each kind, which checks, weighs and applies itself | Chosen. A kind that lacks a method does not compile. |

`Command.Impact` is an upper bound that needs no state. `State.Impact` tightens it for lists, and is asked only when a change is large or one of its hosts is behind.
Safety rests on neither: `policy.Table.Effect` judges the ops as they apply.

## Left as it was

A list of rules counts as a possible revocation even if it adds only. The replica that weighs it may be behind, and a revocation that was mistaken for a grant would wait in the wrong lane.
The Go client keeps its own list of the edits that revoke, since it cannot import the state machine.

The fleet's records and the tenants' are two structs of one package, and a method that needs only one takes that one as its receiver. Two packages were considered. Placement, drains and tokens each cross the line inside one command, so the interface between them would have been most of both.
