# Terraform destroyed or changed what was not its to change

[Bug 62](../../bug-numbers.md). Found by a model tester of the connectors.

**How it showed.** Writing `ssh_keys = []` replaced a VM and its disk. A destroy released an address that another workspace had taken since. A saved plan created its resources in whichever tenant the token named.

**Cause.** Keys and user data were compared as written. An address was known by its number alone. The tenant was in private state, which a resource that is not yet created lacks.

**Fix.** Keys are compared as a set, without empty ones, and empty user data is none. Null groups and labels, and sizes under 1, fail in the plan. An address is known by its number and the time at which it was taken.
The tenant is an attribute that the plan sets, so Terraform itself refuses a saved plan elsewhere.

**Tests.** `TestOtherWordsForTheSameKeysKeepTheVM`, `TestAnAddressThatWasTakenAgainIsLeftAlone`, `TestASavedPlanIsRefusedInAnotherTenant`.

**Cost.** A read before each write to an address. A release and a new take between the two went unseen, so the write now repeats that time as `if_taken`, which the state machine checks (`TestAnAddressThatIsTakenAgainAfterTheCheckStays`). At first the zero time passed for no condition, as a model tester found (`TestTheZeroTimeIsAConditionToo`). A state of 0.3.0 learns the time at its first refresh.
