# Reboots
