"""Images of Debian: for jobs in virtual machines (docs/vms.md), and for hosts (docs/images.md)."""
