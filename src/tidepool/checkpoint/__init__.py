"""Capturing, keeping and moving checkpoints. See docs/formats/copy-store.md.

Start at `store.CopyStore` and `transfer`. Importing those two does not import numpy.

    a capture   capture/, which keeps its pages and lends them to the store
    a push      transfer -> exchange -> wire/ -> the other host's disk/
    a restore   store -> restore/

All of them rest on tables/.
"""
