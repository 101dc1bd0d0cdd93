"""Tidepool runs long jobs on desktops that vanish without warning."""
