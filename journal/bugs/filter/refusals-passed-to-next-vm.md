# A new VM's refusals counted the packets of its address's last holder

Suspected by a model's reading of `vm flows`, and then shown on both filters.

**How it showed.** A VM was refused three times, and deleted. The next VM at its address was refused once by the same server, whose log then had one entry of four packets.

**Cause.** The server's log named a sender by its address alone. Old entries are left out by their age, but the new packet made this one young.

**Fix.** An entry also names the VM that sent. The kernel keeps that in spare bits beside the port, so its format is the same.

**Cost.** None that was measured.

**Test.** `AnAddressesNextVMInheritsNoRefusal`, in the suite of both filters.
