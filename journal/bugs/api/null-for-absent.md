# Null, empty and zero passed for absent

[Bug 4](../../bug-numbers.md), the first half of [bug 23](../../bug-numbers.md), the empty `If-Match` of [bug 22](../../bug-numbers.md), and the label of [bug 72](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** The Go client's removal of a group's last rule, or a VM's last group, was confirmed and did nothing. `"ports": null` opened every port, and `join-token --uses 0` admitted any number of hosts. `vm move web ""` moved the VM, `vm list -l ,` listed all, `--count 010` made 8, and `--label 'screen=24"'` lost its quote.

**Cause.** `encoding/json` writes a nil slice as `null`, and the API decoded `null`, `""` and 0 as if the field had been left out.

**Fix.** The client writes a replacement by a nil slice or map as an empty one. The API refuses `null` anywhere in a body, `""` or 0 in the fields that it would otherwise choose for the caller (`api/blanks.go`), and an empty `If-Match` or `Idempotency-Key`. So a program built on the old client now gets an error in place of a false confirmation. The CLI refuses empty arguments and labels, reads numbers as decimal, and strips only a pair of quotes around a whole label.

**Test.** `TestAReplacementByANilListEmptiesIt` and `TestNoBlankPassesForAbsent` in `api`; `input_test.go` in `cli`.

**Cost.** A body is read a second time, without building anything. A client that sends `null` for an unset field must leave the field out. `ttl_seconds: 0` still means absent, as documented.
