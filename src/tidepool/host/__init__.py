"""The agent on a lent desktop: it runs instances, keeps copies and obeys its owner."""
