#!/bin/sh
# Prints each number up to LIMIT whose Collatz path is longer than any before: collatz.sh LIMIT BATCH.
# After each batch it exits with 85, so that it can be saved, and is started again.
set -eu
limit=$1 batch=$2 number=0 longest=-1
[ ! -e progress ] || read -r number longest <progress

stop=$((number + batch))
while [ "$number" -lt "$stop" ] && [ "$number" -lt "$limit" ]; do
    number=$((number + 1))
    value=$number steps=0
    while [ "$value" -ne 1 ]; do
        value=$((value % 2 ? 3 * value + 1 : value / 2)) steps=$((steps + 1))
    done
    if [ "$steps" -gt "$longest" ]; then
        longest=$steps
        echo "$number takes $steps steps"
    fi
done

echo "$number $longest" >progress
[ "$number" -ge "$limit" ] || exit 85
