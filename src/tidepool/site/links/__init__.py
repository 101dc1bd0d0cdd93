"""The link scheduler: everything that moves bytes for a job books its rate here."""
