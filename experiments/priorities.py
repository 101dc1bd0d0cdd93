"""Which part of the sandbox slows a pipeline that forks, on a quiet machine. See journal/idle-priority.md.

python -m experiments.priorities [ROUNDS]
"""

import statistics
import subprocess
import sys
import time

PIPELINE = "for n in $(seq 200); do echo $n | sed s/1/2/ | sort | wc -c; done"
NAMESPACES = "bwrap --unshare-all --unshare-user --ro-bind /usr /usr --ro-bind /bin /bin --ro-bind /lib /lib "
NAMESPACES += "--ro-bind /lib64 /lib64 --ro-bind /etc/ld.so.cache /etc/ld.so.cache --proc /proc --dev /dev"
WAYS = {
    "plain": "",
    "nice 19": "nice -n 19",
    "nice 19, SCHED_BATCH": "nice -n 19 chrt --batch 0",
    "nice 19, SCHED_IDLE": "nice -n 19 chrt --idle 0",
    "namespaces": NAMESPACES,
    "namespaces, nice 19": f"nice -n 19 {NAMESPACES}",
    "namespaces, SCHED_IDLE": f"nice -n 19 chrt --idle 0 {NAMESPACES}",
}
ENVIRONMENT = {"PATH": "/usr/bin", "LANG": "C.UTF-8", "OMP_NUM_THREADS": "2"}

times = {way: [] for way in WAYS}
for _ in range(int(sys.argv[1]) if sys.argv[1:] else 9):
    for way, prefix in WAYS.items():
        began = time.perf_counter()
        command = [*prefix.split(), "sh", "-c", PIPELINE]
        subprocess.run(
            command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, start_new_session=True, check=True
        )
        times[way].append(time.perf_counter() - began)
for way, seconds in times.items():
    ratio = statistics.median(each / plain for each, plain in zip(seconds, times["plain"], strict=True))
    print(f"{way}: {statistics.median(seconds):.3f} s, {ratio - 1:+.1%}; least {min(seconds):.3f} s")
