package cli

import (
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func vmRescue() *cobra.Command {
	var rescue client.RescueVM
	var force bool
	var keyFiles []string
	var userDataFile string
	cmd := editCommand("rescue VM", "Restart a VM from another image, with its own disk attached", func(s *Session, args []string) (_ []client.Edit, err error) {
		rescue.VM = client.VMID(args[0])
		rescue.SSHKeys, err = s.readKeys(keyFiles)
		if err == nil && userDataFile != "" {
			rescue.UserData, err = s.readUserData(userDataFile)
		}
		return []client.Edit{{RescueVM: &rescue, Force: force}}, err
	})
	cmd.Long = cmd.Short + `.

The rescue system has the VM's address, groups and SSH keys. Once it has asked for its address, it finds
the VM's own disk at /dev/disk/by-id/virtio-palisade-disk. The VM boots that system until "palisade vm unrescue".`
	f := cmd.Flags()
	f.StringVar((*string)(&rescue.Image), "image", "", "the image to boot, which may be the VM's own")
	f.StringArrayVar(&keyFiles, "ssh-key", nil, "a `file` of public keys, beside the VM's own")
	f.StringVar(&userDataFile, "user-data", "", "a `file` for the rescue system's cloud-init")
	f.BoolVar(&rescue.AttachAtBoot, "attach-at-boot", false, "attach the VM's own disk from the start; an image with the same file system UUIDs or labels may then boot it")
	f.BoolVar(&force, "force", false, forceUsage)
	_ = cmd.MarkFlagRequired("image") // The flag exists.
	return cmd
}

func vmUnrescue() *cobra.Command {
	return vmPower("unrescue", "Delete VMs' rescue disks, and boot their own disks unless they are stopped", func(v client.VMID) client.Edit { return client.Edit{UnrescueVM: v} })
}
