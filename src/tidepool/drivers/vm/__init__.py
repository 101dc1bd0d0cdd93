"""Runs a job in a QEMU virtual machine, which can be checkpointed at any moment. See docs/vms.md."""
