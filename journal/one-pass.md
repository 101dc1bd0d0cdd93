# One pass, and no copy on the runner
