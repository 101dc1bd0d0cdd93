#: debian = ["libpython3.11-testsuite"]
#: inputs = ["cpython.py"]
#: cores = 2
#: ignore = ["*.log", "__pycache__/*"]
#: mask = [
#:   '.*test_fcntl_64_bit.*',  # the sandbox refuses F_NOTIFY
#:   '.*test_set_get_priority.*',  # skipped at the lowest priority
#: ]
unset PYTHONDONTWRITEBYTECODE
python3 cpython.py os posix shutil pathlib tempfile glob fileio file fcntl ioctl mmap stat filecmp \
    tarfile zipfile dbm_dumb sqlite3 mailbox import zipimport importlib py_compile
