# A form lifted a quarantine that it had not shown

Found by a model tester of the console. Release 0.4.0 has it too.

**How it showed.** "Lift quarantine" was left open while a colleague ended a drill and then quarantined the VM as compromised. Its button lifted the new quarantine. A tenant's quarantine and its suspension had the same flaw.

**Cause.** These requests had no condition, and a preview words all quarantines of one kind alike.

**Fix.** The forms show the quarantine's time and reason, and send them as `if_quarantine`, which the state machine checks.

**Rejected.** The VM's etag, since a tenant has none that covers its quarantines. Another look just before sending, since a write in doubt is sent again much later.

**Cost.** An edit has one more optional field, in the API and in the log.

**Test.** `TestAFormEndsNoQuarantineThatItDidNotShow` and `TestAConditionalLiftEndsOnlyTheQuarantineThatWasSeen`.
