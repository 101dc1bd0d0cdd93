for worker in 1 2 3 4; do
    for n in $(seq 1200); do sleep 0.01 || echo "died with $?"; done &
done
wait
