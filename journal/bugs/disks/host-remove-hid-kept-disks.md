# `host remove` did not say that the host kept recovered VMs' disks

Found by a model that ran release 0.6.0 as a hoster would.

**How it showed.** A dead host with three such disks was removed, and the command printed only `removed host-3`.

**Cause.** A dead host may be removed with the disks that its VMs have gone on without, and only the trail counted those.

**Fix.** The command names each. Nothing deletes them, and they are listed again if the machine enrols anew. A refusal would make the operator order their deletion first, and so lose them if the machine came back.

**Tests.** `TestATenantSeesItsKeptDisksAndItsDeletionNamesThem`.

**Cost.** One more request. The API's call still answers with no body.
