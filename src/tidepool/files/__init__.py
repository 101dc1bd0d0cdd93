"""Bundles of files and chains of output, as verified blobs. See docs/formats/vault.md."""
