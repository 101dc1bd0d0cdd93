"""Holds a job to its limits, and notices harm that its host has done to it (rule 12)."""
