# Reads, merges and checks outside the log

[Bugs 32 and 33](../../bug-numbers.md), and the count of edits of [bug 72](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** Of two quota changes at once, both were confirmed and one was lost. `tenant delete` without `--with-vms` deleted a VM that had just been confirmed. 2,501 edits were refused as 5,002.

**Cause.** The API read the quotas, merged and wrote them whole. Only the CLI checked for VMs. The state counted an edit of a group's rules and name as two.

**Fix.** The log carries the patch, and the condition (`?if_empty=true`). Two more of the kind moved into the state machine: `rule replace` read the old rule's description (now `keep_description`), and enrolment checked a controller's address. What remains outside resolves a name to an id, or judges whether a host answers, which the log does not know.

**Test.** `atomic_test.go` in `api`, and `condition_test.go` in `state`.

**Cost.** New fields of three commands. Until every controller runs this release, quotas are merged as before, and `tenant delete` without `--with-vms` and `rule replace` without `--description` are refused, with that advice.
