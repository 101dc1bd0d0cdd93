"""How a host keeps versions: a `job_store` for each job, on which each `version` names pages of one `heap`."""
