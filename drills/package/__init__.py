"""The Debian package through a desktop's life, in software-emulated machines."""
