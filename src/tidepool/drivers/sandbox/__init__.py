"""The bubblewrap sandbox that every driver runs its job in: its layout, its process 1 and its output."""
