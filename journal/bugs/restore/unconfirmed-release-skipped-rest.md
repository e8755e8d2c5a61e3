# A tenant took back an address with no rest after a restore

Found by a model tester of the core, with the case `restore-skips-rest-of-pending-release`. 0.4.0 had no rest after a restore at all.

**How it showed.** A backup held a release that was not yet confirmed. Another tenant then had the address. After the restore the first tenant took it back at once, and got the other's packets.

**Cause.** The release was confirmed again after the restore, which dated it no earlier than the restore. So it counted as the address's last use, and a tenant may take back what it has released.

**Fix.** A restore marks released addresses as doubted, as it already did those that tenants hold. Their dates no longer matter.

**Test.** `TestAReleaseThatABackupHasUnconfirmedRestsForItsOwnTenantToo`.
