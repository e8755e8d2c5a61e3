# A redirect's URL reached a tenant, and unused images stayed

Two leads of the model testers, under "Input and answers".

**How they showed.** An image server that redirected to a malformed URL had that URL, with its signature, quoted in the VM's failure. By reading: an image that had been unused for seven days stayed until the agent restarted or a guest was deleted.

**Cause.** Only the request's own URL was taken out of the HTTP client's error, which can also quote the server's headers. Nothing pruned by the clock.

**Fix.** A failure keeps only errors of the network and of the certificate, which quote no URL. The cache is pruned every hour.

**Test.** `TestABadDownloadLeavesNothing` and `TestAnUnusedImageGoesWhileNothingElseHappens`.

**Cost.** A malformed answer is no longer described in detail.
