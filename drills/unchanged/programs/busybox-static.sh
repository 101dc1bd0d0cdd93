#: debian = ["busybox-static"]
busybox sh -ec '
for n in $(seq 50); do
    mkdir -p /tmp/cases/$n
    for m in $(seq 20); do seq $n $m 50000 >/tmp/cases/$n/$m; done
    find /tmp/cases/$n -type f | sort | xargs cat | sort -n | bzip2 | sha256sum
    tar c -C /tmp cases | tar t | wc -l
done'
