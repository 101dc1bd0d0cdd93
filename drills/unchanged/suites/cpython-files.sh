#: debian = ["libpython3.11-testsuite"]
#: inputs = ["cpython.py"]
#: cores = 2
#: ignore = ["*.log"]
python3 cpython.py os posix shutil pathlib tempfile glob fileio file fcntl ioctl mmap stat filecmp \
    tarfile zipfile dbm_dumb sqlite3 mailbox import zipimport importlib py_compile
