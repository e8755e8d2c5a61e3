# A power cut loses the bytes since the last save

Found by a review of the manual's caveats.

**How it showed.** A host that lost power lost up to 10 s of its VMs' bytes. They were marked `bytes_incomplete`, as is promised.

**Why some loss must stay.** A packet is counted in the kernel's memory, and one to or from the outside is counted nowhere else. For the count to outlast every power cut, the packet would have to wait for a write to the disk. Saving an allowance ahead of the packets would bound the count, but not give it, and usage estimates nothing. So these bytes cannot be known, and the report says that.

**What changed.** Hosts save every 2 s. [The one way to lose the mark](lost-file-left-bytes-unmarked.md) that was found is closed.

**Test.** `TestAPowerCutCostsTwoSecondsOfBytesAtMostAndIsMarked`.

**Cost.** A host with VMs syncs a small file and its folder five times as often.
