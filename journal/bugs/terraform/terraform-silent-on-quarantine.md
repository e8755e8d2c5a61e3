# Terraform said nothing of a VM in quarantine

Found by a model tester of the clients, as a lead.

**How it showed.** A plan said "No changes", with no warning, though a quarantine denied the traffic that the configuration allows.

**Cause.** A refresh looked only at the VM's state and its reason.

**Fix.** A refresh names each VM that is in quarantine. The plan stays empty on purpose: a routine apply must not lift a quarantine.

**Test.** `TestARefreshNamesAVMInQuarantine`.
