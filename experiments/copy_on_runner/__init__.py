"""The capture of 0.3.0, which lost to fingerprints. See journal/one-pass.md.

The runner keeps a synced copy of the state. A head start compares large files with it while the job runs,
and sweeper processes then tag every block in the pause. `store.CapturingStore` is the way in.
"""
