#: debian = ["libpython3.11-testsuite"]
#: inputs = ["cpython.py"]
#: cores = 2
#: ignore = ["*.log"]
python3 cpython.py socket select selectors poll epoll socketserver httpservers ssl ftplib
