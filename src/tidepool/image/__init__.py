"""Guest images for virtual machines. See docs/vms.md."""
