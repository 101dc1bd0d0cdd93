"""The ready-made host, as a guest and booted from the network, in software-emulated machines."""
