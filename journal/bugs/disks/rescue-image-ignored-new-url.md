# A rescue image's download ignored a new URL

A lead of a model tester of images, which the test below confirmed.

**How it showed.** A rescue waited for a slow server, even after its image had been given another URL.

**Cause.** The cache followed only the images of VMs' own disks.

**Fix.** It follows those of rescues too. That costs nothing.

**Test.** `TestASlowDownloadGivesWayToANewURL`.
