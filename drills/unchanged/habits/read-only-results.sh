# Protects each result from being overwritten, though it is still open.
mkdir results; exec 3>results/table 4>secret; chmod a-w results/table results; chmod 0 secret
for n in $(seq 150); do echo "$n" >&3; echo "$n" >&4; sleep 0.1; done
chmod 600 secret; chmod u+w results
