#: debian = ["libpython3.11-testsuite"]
#: inputs = ["cpython.py"]
#: cores = 2
#: ignore = ["*.log", "__pycache__/*"]
python3 cpython.py json re decimal pickle datetime itertools set dict unicode long math statistics zlib \
    lzma hashlib
