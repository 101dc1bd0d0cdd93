exec > >(tee run.log) 2> >(tee errors.log >&2)
for n in $(seq 150); do echo "case $n"; echo "note $n" >&2; sleep 0.1; done
