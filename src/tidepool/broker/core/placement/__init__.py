"""Which campus gets a job, and which controller gets a campus."""
