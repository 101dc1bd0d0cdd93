slowly() { for n in $(seq "$1"); do echo "$n"; sleep 0.05; done; }
mkfifo /tmp/a /tmp/b
slowly 80 >/tmp/a &
(sleep 3; seq 80 >/tmp/b) &
paste /tmp/a /tmp/b
paste <(slowly 80) <(seq 100000) | md5sum
slowly 80 | tee /dev/stderr | cat /dev/stdin >/dev/stdout
wait
