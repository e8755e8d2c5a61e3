# With a provider alias, a reference by name stays with the old object

Open, and no fix has been tried. A form of bug 61, found by a model tester of the connectors. 0.3.0 has it too.

**How it shows.** Two configurations of the provider act for one tenant. After "Apply complete!", a rule that names a replaced group still admits the retired one, or a floating address is attached to nothing. A second apply mends both.

**Cause.** `newNames` lives in one connection, and each configuration has a process of its own.

**Test.** `known-issues/clients/tf-second-provider-follows-old-name.py`, which is expected to fail.
