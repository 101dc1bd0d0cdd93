"""How a host keeps versions: in the `job_store` of a job, each `version` names pages of one `heap`."""
