"""Capturing, keeping and moving checkpoints. See docs/formats/copy-store.md.

Start at `store.CopyStore` and `transfer`. Importing those two does not import numpy.
"""
