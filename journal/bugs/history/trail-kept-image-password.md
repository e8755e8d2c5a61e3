# The trail kept the password in an image's URL

Found by a model's test of 0.4.0 as an operator, in the case `trail-keeps-image-password`.

**How it showed.** An operator's read-only token, from which `image list` hides URLs, read a password and a signature in `audit`, even after the image was removed.

**Cause.** The record's values held the whole URL.

**Fix.** Only the scheme and the server are stored, since some services put the secret in the path. Records of 0.4.0 are cut in the same way as they are shown. The other values, the daemons' logs and the errors of downloads were read for secrets, and none was found.

**Left.** Files and backups that 0.4.0 wrote still hold the URL.

**Cost.** The trail does not show an image's path.

**Test.** `TestTheTrailHasOnlyTheServerOfAnImagesURL`.
