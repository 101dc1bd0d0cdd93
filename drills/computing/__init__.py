"""What a pool costs jobs that really compute, against the same programs outside it."""
