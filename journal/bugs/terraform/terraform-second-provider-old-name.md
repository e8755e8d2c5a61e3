# With a provider alias, a reference by name stayed with the old object

A form of [bug 61](../../bug-numbers.md), found by a model tester of the connectors. 0.3.0 has it too.

**How it showed.** Two configurations of the provider act for one tenant. After "Apply complete!", a rule that named a replaced group still admitted the retired one, or a floating address was attached to nothing. A second apply mended both.

**Cause.** `newNames` lived in one process's memory, and each configuration has a process of its own.

**Fix.** The names are empty files in a temporary folder, which is named after the tenant and the Terraform process that started the provider. All configurations of one run find the same one.

**Tests.** `TestAReferenceFollowsANameFromAnotherConfigurationOfTheProvider`, `TestANewNameIsKnownOnlyToItsTenantAndUntilAPlanKeepsIt`.

**Cost.** A plan that gives a new name writes to the temporary folder, where the provider's socket is already, and fails if it cannot. The files stay until such a plan finds them a day old.
Configurations that a wrapper script starts without `exec` have different parents, and share nothing.

**Rejected.** An unknown `name` in the plan: Terraform holds a required attribute to the configuration. A note in the cluster: a plan may have a read-only token.
