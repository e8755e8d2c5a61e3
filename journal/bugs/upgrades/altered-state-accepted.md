# A refused grant of 0.4.0 passed the checks in three more ways

Found by a test of [those checks](refused-grant-survived-upgrade.md) on real processes of both releases.

| how it showed | cause | fix |
| --- | --- | --- |
| A refused attachment of a floating address, sent with a failed VM's start, was in force after the upgrade. | Only a VM's power and groups were held to its records. | So are its floating address and its quarantines. Each attachment needs a record, and so does each VM that has changed since the first maintenance. |
| An altered state passed once 0.4.0 had restored it. | The restore's jump in versions counted as a loss of records, which hid the maintenance. | The history is read across a jump that the ledger knows as a restore's. |
| `restore --resume-all` took a salvage that had listed differences. | The state was saved anew, in a format that is not compared with its history. | The backup's manifest carries what the salvage found. |

Asking for a record of each VM's very version was rejected on paper: it would refuse a sound folder whose refused start was later accepted.

**Cost.** One optional field in the manifest. The check reads the history from before a restore too.

**Left.** A refused change of a VM's size, limits, labels or disk is not seen if the VM has another record since the first maintenance.

**Tests.** `TestARefusedEditOfAVMThatCameWithTheStartOfAFailedOneIsDoubted`, `TestAStoredHistoryGoesOnAcrossARestoreButNotAcrossALoss` and `TestASalvagedBackupCarriesWhatTheSalvageFound`.
