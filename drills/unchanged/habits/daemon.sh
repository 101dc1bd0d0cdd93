# A server that detaches itself, and clients on loopback.
seq 200000 >table
setsid nohup python3 -m http.server 8123 --bind 127.0.0.1 >/dev/null 2>&1 &
echo $! >/tmp/server.pid
until (: </dev/tcp/127.0.0.1/8123) 2>/dev/null; do sleep 0.1; done
python3 - <<'END'
import hashlib, time, urllib.request
for n in range(600):
    print(n, hashlib.md5(urllib.request.urlopen("http://127.0.0.1:8123/table").read()).hexdigest())
    time.sleep(0.02)
END
kill "$(cat /tmp/server.pid)"
