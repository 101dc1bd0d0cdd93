#: debian = ["libpython3.11-testsuite"]
#: inputs = ["cpython.py"]
#: cores = 2
#: ignore = ["*.log", "__pycache__/*"]
#: mask = ['.*test_preexec_fork_failure.*']  # skipped outside if the drill runs as root
python3 cpython.py subprocess pty openpty fork1 wait3 wait4 popen resource faulthandler cmd_line_script \
    file_eintr
