"""`tidepool check`: whether a job resumes properly, tried on this machine with no pool."""
