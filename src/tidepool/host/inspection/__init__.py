"""Shows a running job's processes and files, and changes nothing of it."""
