#: debian = ["g++", "make"]
#: cores = 2
for n in $(seq 10); do
    printf '#include <regex>\nbool f%d(char *s) { return std::regex_match(s, std::regex("a{%d}")); }\n' "$n" "$n" >"f$n.cc"
done
printf 'CXXFLAGS = -O2\nall.so: $(patsubst %%.cc,%%.o,$(wildcard *.cc))\n\tld -r -o $@ $^\n' >Makefile
make -j2
