"""Inputs, output and results, kept on a majority of the brokers. See docs/formats/vault.md."""
