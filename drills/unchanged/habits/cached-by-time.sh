# Redoes a step only if its input is newer, and syncs a folder, as workflows do.
#: debian = ["git", "make"]
export GIT_AUTHOR_DATE='@1000000000 +0000' GIT_COMMITTER_DATE='@1000000000 +0000'
git config --global user.name A; git config --global user.email a@example.org
mkdir /tmp/copy /tmp/project; cd /tmp/project; git init -qb main
printf 'all: $(patsubst %%.in,%%.out,$(wildcard *.in))\n%%.out: %%.in\n\tcp $< $@\n' >Makefile
for n in $(seq 70); do
    touch /tmp/stamp; sleep 0.05; echo "$n" >$((n % 7)).in; sleep 0.05
    make; find . -maxdepth 1 -type f -cnewer /tmp/stamp | sort
    cp -auv ./*.out /tmp/copy; git add .; git commit -m "$n"; sleep 0.05
done
