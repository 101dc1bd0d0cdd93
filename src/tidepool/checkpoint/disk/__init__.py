"""How a host keeps versions: a `shelf` for each job, on which each `version` names pages of one `heap`."""
