# Reading and writing disk files

This supersedes what earlier pages say of images' formats, and of copying disks with `cp` and `ln`.

## The problem

Whatever was not qcow2 was booted as a raw disk, so a `.qcow2.xz` gave a VM that was `running` with nothing to boot. And a tenant's import is a file from an attacker.

## Taking a file in

| option | verdict |
| --- | --- |
| Unpack in the agent, and confine only `qemu-img`. | A decompressor's memory and time would be the agent's, which holds the host's lease. |
| Convert inside `qemu-system`, whose sandbox the guests use. | It takes passed descriptors, but needs a block job over QMP, and cannot unpack. |
| **Run this program again as a confined worker, which calls `qemu-img`.** | Chosen. One process boundary covers every parser. It asks the agent for room as it writes. |

Confinement alone does not keep a file from naming another, since the worker can read what every user can. So headers are checked before `qemu-img` sees them. Two of those checks are easy to miss:
QEMU reads a VMDK whose capacity is zero as a list of other files, and reads a differencing VHD as if its parent were zeros.

QEMU reads zeros past the end of a file, so most cuts convert without a word. Each format needed a check of its own, and a test cuts sixteen forms at eight places. It found that a VHDX which lacked one byte passed QEMU's check, which counts sectors, and gave wrong data.

## The size of an import

A packed disk's size is not known until it is unpacked. Reserving a guessed size in the log first would have needed a flag, and a timer for the reservations of clients that die.
So the upload is unpacked into spare room, under the limit that quota and room leave, and the log hears of it only once it is a disk. What a dead controller leaves is a file that no record names.

The first import ran at 22 MB/s. A controller reads each connection 2 KiB at a time, so that a flood of requests cannot crowd out commits. An upload now has an HTTP/1 connection to itself, which may take larger reads in its turns: 717 MiB took 4.2 s in place of 33 (single runs, on a busy machine).

## Exporting

`qemu-img convert` needs a seekable file, and so room for a second copy, which a full host lacks just when its disks must be rescued. The layout of a qcow2 file follows from which clusters hold data, so the agent reads the tables and streams the file.
`go-qcow2reader` was read for this. It joins a layer to a base only by a name in the header, which these layers lack, and calls its subclusters experimental. The reader is therefore our own, and is compared with QEMU over 18 mixes of geometry and compression.

A running guest is not exported. A consistent copy would need QEMU to save each cluster before the guest overwrites it, and so room without a bound.
