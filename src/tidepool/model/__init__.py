"""Types that every part shares. Nothing here does I/O or imports the rest of Tidepool."""
