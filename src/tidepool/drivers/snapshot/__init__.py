"""The runtime whose checkpoint is the whole sandbox. CRIU takes it, from inside."""
