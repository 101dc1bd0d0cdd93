#: debian = ["libpython3.11-testsuite"]
#: inputs = ["cpython.py"]
#: cores = 2
#: ignore = ["*.log"]
python3 cpython.py threading thread threading_local queue logging ctypes gc weakref
