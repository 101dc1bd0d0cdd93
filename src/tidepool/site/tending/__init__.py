"""The decisions about one job: where it runs, when it is saved and who holds it. Start at `tending`."""
