"""What saving and restoring real programs costs, beside the hardware's limit and beside stock CRIU."""
