# One unreadable folder trapped every disk of its host

The journal had admitted it, and a test of 0.6.0 reproduced it with files whose reads give `EIO`.

**How it showed.** While neither the manifest nor the layer of one VM could be read, no other tenant's VM on that host could be started, saved, exported or moved.

**Cause.** The listing ended at the first folder that could not say which disk it was, lest that disk be reported absent.

**Fix.** The folder's name gives its VM. Each disk of that VM that is not found elsewhere is reported as unusable, and is neither made again nor deleted. `status` names the folder. The host's census waits, since the folder may be a later disk, and so do an adoption, an acceptance and the catching up of a store that was rolled back.

**Test.** `TestAFolderThatCannotBeReadCostsOnlyItsOwnVM`.

**Cost.** None. The host gets no new VM until the folder is mended or moved out.
