"""Programs that drills submit."""
