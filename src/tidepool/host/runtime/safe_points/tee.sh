#!/bin/sh
# A job's `tee`. A restore starts the command again, and the real one would then empty a log whose lines the job
# will not print twice. So this leaves a mark beside each file while it writes, and goes on with a file that an
# earlier instance has marked. That is right only for a copy of the job's own output: a tee that feeds another
# process may well be given all its input again. So that one is left as it is, like one with other options.
# Exit 85 lets it finish first. So it also lists its files, and the sandbox's init keeps the list at that exit.
real=/usr/bin/tee
new_logs=/tmp/.tidepool-tee kept_logs=/work/.tidepool-tee
instance="$TIDEPOOL_JOB $TIDEPOOL_EPOCH"

mark_of() {
    case $1 in
    -* | /dev/* | /proc/*) return 1 ;;
    */*) mark=${1%/*}/.${1##*/}.tee ;;
    *) mark=.$1.tee ;;
    esac
    [ -f "$1" ] || [ ! -e "$1" ]
}

case " $TIDEPOOL_OUTPUT " in *" $(readlink /proc/$$/fd/1) "*) ;; *) exec $real "$@" ;; esac
for word; do
    case $word in -i | -p) ;; -*) exec $real "$@" ;; esac
done
for file; do
    mark_of "$file" || continue
    writer=$instance
    [ -f "$mark" ] && read -r writer <"$mark"
    path=$(realpath -m -- "$file")
    if ! grep -qsxF -- "$path" $new_logs; then
        grep -qsxF -- "$path" $kept_logs && writer=earlier
        printf '%s\n' "$path" 2>/dev/null >>$new_logs
    fi
    [ "$writer" != "$instance" ] || true 2>/dev/null >"$file" || continue # and the real one will say why
    printf '%s\n' "$instance" 2>/dev/null >"$mark" || exec $real "$@"
done
$real -a "$@"
code=$?
for file; do
    mark_of "$file" && rm -f -- "$mark" 2>/dev/null
done
exit $code
