#: debian = ["perl", "dpkg-dev"]
#: source = "perl"
#: inputs = ["perl-tests.sh"]
#: ignore = ["logs/*"]
bash perl-tests.sh t/op
