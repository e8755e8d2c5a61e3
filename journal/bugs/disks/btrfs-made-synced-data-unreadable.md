# On Btrfs, a guest's synced data became unreadable

Found by a test of 0.6.0 on Debian 12's Linux 6.1.

**How it showed.** A guest changed files while they were being synced. After `vm stop --force` it got I/O errors for lines that it had synced long before, and the disk could be neither saved, exported nor moved. The host's kernel logged "csum failed".

**Cause.** 0.6.0 opened every layer with `O_DIRECT`. Btrfs then takes a block's checksum from the guest's own page, which the guest may change before the device has read it.

**Fix.** `store.MayBypassCache` decides for each file, and allows only what is known to be safe: ext4, XFS, tmpfs, and a file of Btrfs that has no checksums. A disk's folder, a rescue's and an upload's get `FS_NOCOW_FL` when they are made, so every new layer inherits it. Any other layer goes through the cache, as under 0.5.0. An agent renews each guest whose QEMU has such a layer open with `O_DIRECT`. The edition stays, so guests on other file systems are not paused for nothing. `disk export --salvage` gets a damaged disk out.

**Tests.** `TestOnBtrfsNoLayerWithChecksumsBypassesTheCache` and `TestASalvageExportsAllThatCanBeRead`.

**Cost.** New layers on Btrfs have no checksums or compression, as on ext4. Older ones, and those on any file system that is not named above, go through the cache, where a failed write-back pauses the guest until `vm reboot --force`. A move gives a disk a new layer.
