# A terminal, to make a program flush its lines.
script -qec 'python3 -c "
import time
for n in range(1500): print(n); time.sleep(0.01)"' /dev/null | tr -d '\r' | tee log
