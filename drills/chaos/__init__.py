"""The product's broker, site and host cores under seeded faults, watched by an independent oracle."""
