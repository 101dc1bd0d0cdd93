# The preamble of a script that was written for a cluster.
ulimit -s unlimited; ulimit -c 0; ulimit -n 512; ulimit -t 3000; ulimit -v 4000000; umask 027; trap '' HUP
first=$(taskset -cp $$ | grep -o '[0-9]*' | sed -n 2p)
nice ionice -c3 taskset -c "$first" setarch -R stdbuf -oL bash -c '
for n in $(seq 120); do
    echo $(ulimit -s) $(ulimit -n) $(ulimit -v) $(umask) $(ionice) $(env -u OMP_NUM_THREADS nproc) $(cat /proc/self/personality)
    sleep 0.1
done'
