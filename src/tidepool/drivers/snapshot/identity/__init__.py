"""Shows a restored job the files, listings and CPU clocks that it saw on its first host.

It runs in the sandbox's process 1, and engine/shim.c in the job. See journal/snapshot-identity.md.
"""
