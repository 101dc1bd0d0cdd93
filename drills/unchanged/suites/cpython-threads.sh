#: debian = ["libpython3.11-testsuite"]
#: inputs = ["cpython.py"]
#: cores = 2
#: ignore = ["*.log", "__pycache__/*"]
python3 cpython.py threading thread threading_local queue logging ctypes gc weakref
