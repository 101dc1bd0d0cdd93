# Keeps files of /proc and /sys open to watch its memory and a child's, as profilers and loggers do.
python3 - <<'END'
import subprocess, time
own = [open(path) for path in ("/proc/self/status", "/proc/meminfo", "/proc/stat", "/proc/cpuinfo", "/proc/loadavg", "/sys/devices/system/cpu/online")]
for n in range(8):
    child = subprocess.Popen(["sleep", "1"])
    watched = open(f"/proc/{child.pid}/stat")
    while child.poll() is None:
        for each in (*own, watched):
            each.seek(0)
            assert each.read()
        time.sleep(0.02)
    time.sleep(1)
    print(n, child.returncode)
END
