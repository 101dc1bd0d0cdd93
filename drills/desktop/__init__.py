"""A Debian 13 desktop in a software-emulated machine, for what needs systemd, GNOME or KVM."""
