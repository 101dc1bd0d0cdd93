"""Pieces of shell scripts for jobs that are saved when they exit with 85."""

EXIT_IF_DUE = "[ ! -e $TIDEPOOL_DUE ] || exit 85"  # which it never is under snapshots


def exit_after(first=":"):
    """Does that and exits with 85, once in each instance, since /tmp outlasts a start but is not saved."""
    return f"[ -e /tmp/exited ] || {{ {first}; : >/tmp/exited; exit 85; }}"
