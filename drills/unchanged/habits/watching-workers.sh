# Throttles with ps and pgrep, and follows a log until its writer ends.
#: debian = ["procps"]
(for n in $(seq 70); do echo "$n"; sleep 0.1; done) >log &
sleep 0.2; tail -n +1 -f --pid=$! log
for n in $(seq 8); do
    sleep 1000 & sleep 0.5
    pgrep -cfx 'sleep 1000'; ps -o comm=,args= -p $!; [ "$(ps -o etimes= -p $!)" -lt 300 ]
    sleep 0.5; kill $!; wait $! || echo "ended with $?"
done
