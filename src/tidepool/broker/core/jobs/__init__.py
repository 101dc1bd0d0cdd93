"""A job's record, from its admission to its removal."""
