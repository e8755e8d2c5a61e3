package client

import "context"

// RescueSpec describes the system that a VM boots in place of its own.
type RescueSpec struct {
	Image        ImageID  `json:"image"`
	SSHKeys      []string `json:"ssh_keys,omitempty" doc:"The rescue system gets these beside the VM's own keys."`
	UserData     string   `json:"user_data,omitempty" doc:"For the rescue system's cloud-init, which never gets the VM's own user data."`
	AttachAtBoot bool     `json:"attach_at_boot,omitempty" doc:"Attach the VM's own disk from the start, for an image that has no DHCP client or no PCI hot-plugging. An image whose file systems have that disk's UUIDs or labels may then boot that disk."`
}

// RescueVM is the edit that begins a rescue.
type RescueVM struct {
	VM VMID `json:"vm"`
	RescueSpec
}

// Rescue is what a VM boots in place of its own disk.
type Rescue struct {
	Image   ImageID `json:"image"`
	DiskMiB int     `json:"disk_mib,omitempty" doc:"The size of the rescue disk, which counts in the tenant's quota. Absent until a host has fetched the image."`
}

// RescueVM shuts a VM down, and boots it from a new scratch disk over an image, with its own disk attached. It does so until UnrescueVM.
func (t *TenantClient) RescueVM(ctx context.Context, vm VMID, spec RescueSpec, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{RescueVM: &RescueVM{vm, spec}}}, opts...)
}

// UnrescueVM shuts a VM's rescue system down, and deletes its scratch disk. The VM boots its own disk again, unless it is stopped.
func (t *TenantClient) UnrescueVM(ctx context.Context, vm VMID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{UnrescueVM: vm}}, opts...)
}
