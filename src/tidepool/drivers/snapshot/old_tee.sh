#!/bin/sh
# The `tee` of a job that goes on from a checkpoint of 0.4.0. For the files that it lists, this keeps that
# release's promise: in each start, the first `tee` that is given any input continues a file that was `cut`,
# and empties one that was `finished`. One that is given nothing leaves either alone.
real=/usr/bin/tee list=${0%/*}/.list first=${0%/*}/.first.$$ start=$(uname -n)
[ ! -x /software/bin/tee ] || real=/software/bin/tee

is() { grep -Fxqs -- "$1 $(realpath -m -- "$2")" "$list"; }
is_old() { { is cut "$1" || is finished "$1"; } && ! is "$start" "$1"; }
empty() {
    case $1 in -* | /dev/std* | /dev/fd/* | /proc/*) ;; *) [ ! -f "$1" ] || true 2>/dev/null >"$1" ;; esac
}

has_old=
for word; do
    case $word in -i | -p) ;; -*) exec $real "$@" ;; *) ! is_old "$word" || has_old=yes ;; esac
done
[ "$has_old" ] || exec $real "$@"

for file; do is_old "$file" || empty "$file"; done
dd bs=1 count=1 status=none >"$first" || exit

# Takes a position and the arguments.
go_on_from() {
    at=$1 && shift
    if [ $at -gt $# ]; then
        { cat "$first" && rm "$first" && exec cat; } | $real -a "$@"
    elif eval "file=\${$at}" && [ -s "$first" ] && is_old "$file"; then
        {
            is cut "$file" || empty "$file"
            printf '%s\n' "$start $(realpath -m -- "$file")" >>"$list"
            go_on_from $((at + 1)) "$@"
        } 9>>"$file"
    else
        go_on_from $((at + 1)) "$@"
    fi
}
go_on_from 1 "$@"
