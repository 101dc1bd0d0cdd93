#!/bin/sh
# Counts the primes up to 100,000 in three stages, and prints the last one's id. It need not stay online.
set -eu
submit() { tidepool submit --memory 256MB --disk 64MB "$@"; }

split=$(submit --name split -- sh -c 'seq 2 100000 | split -d -a 1 -l 25000 - part')
test=$(submit --name test --array 4 -i "job:$split/part{task}" -- sh -c 'factor <part{task} | grep -v " .* " >primes')
submit --name count --data "job:$test" -- sh -c "cat /data/$test/*/primes | wc -l"
