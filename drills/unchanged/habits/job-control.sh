# Stops one worker for a while, limits another's time, and talks to a third.
#: debian = ["bc"]
(for n in $(seq 50); do echo "$n"; sleep 0.1; done >stopped.out) &
worker=$!
sleep 1; kill -STOP $worker
coproc bc -l
for n in $(seq 80); do echo "sqrt($n)" >&"${COPROC[1]}"; read -r root <&"${COPROC[0]}"; echo "$root"; sleep 0.1; done
echo quit >&"${COPROC[1]}"
kill -CONT $worker
timeout 4 sleep 1000 || echo "timed out: $?"
wait $worker
