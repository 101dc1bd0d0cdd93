#: debian = ["perl", "dpkg-dev"]
#: source = "perl"
#: inputs = ["perl-tests.sh"]
#: ignore = ["logs/*"]
bash perl-tests.sh {ext/{POSIX,File-Find,IPC-Open3},dist/{IO,threads,Time-HiRes},cpan/{IPC-SysV,File-Temp,File-Path}}/t
