#!/bin/sh
# Lists the primes in BLOCKS blocks of WIDTH numbers from FIRST on, by trial division.
# Usage: demo_job.sh FIRST WIDTH BLOCKS. Each task of an array takes the next stretch of numbers.
# It does nothing to be saved.
set -eu
width=$2 blocks=$3
first=$(($1 + TIDEPOOL_TASK * width * blocks))

is_prime() {
    [ $(($1 % 2)) -ne 0 ] || return 1
    divisor=3
    while [ $((divisor * divisor)) -le "$1" ]; do
        [ $(($1 % divisor)) -ne 0 ] || return 1
        divisor=$((divisor + 2))
    done
}

block=0 found=0

while [ "$block" -lt "$blocks" ]; do
    number=$((first + block * width))
    end=$((number + width))
    while [ "$number" -lt "$end" ]; do
        if is_prime "$number"; then
            echo "$number" >>primes.txt
            found=$((found + 1))
        fi
        number=$((number + 1))
    done
    block=$((block + 1))
    echo "$found primes from $first below $end"
    sleep 0.2 # slow enough to watch
done
