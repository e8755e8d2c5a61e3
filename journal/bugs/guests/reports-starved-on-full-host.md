# On a host with over 512 VMs, a neighbour's reboots kept reports from arriving

Found by a model tester of the core. 0.3.0 had it from about 1,200 VMs; larger reports then brought that down to 513.

**How it showed.** While one tenant rebooted a VM twice a second, another's dead VM with a high id showed `running`, and `start` succeeded with nothing running.

**Cause.** A request has room for 512 reports. Every change on the host began the list again from the lowest id, and each further part waited a second.

**Fix.** If the reports do not fit, those that no answered request has carried go first, and the rest take turns. The next part follows each answer at once. All are still sent again after any change, which a restore and a lost lease rely on. Nothing sent has a new form, so controllers of 0.3.0 take it.

**Not taken.** To put unconfirmed reports first. An answer confirms all of a request or none, so one VM that keeps changing would keep the same 512 in front.

**Test.** `TestAVMThatKeepsChangingHoldsUpNoOthersReport`, `TestAFullHostsReportsDoNotWaitForRenewals` and `TestALateAnswerConfirmsNoReport` in `agent`.

**Cost.** After a change, a host makes one request for each 512 VMs in a row, where it made one a second.
