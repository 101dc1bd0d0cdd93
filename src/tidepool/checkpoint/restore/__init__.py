"""From a version to a job's `directory`."""
