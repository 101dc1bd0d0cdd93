#!/bin/sh
# A job's `tee`. A restore starts the command again, and the real one would then empty a log whose lines the job
# will not print twice. So this leaves a mark beside each file while it writes, and goes on with a file that an
# earlier instance has marked. That is right only for a copy of the job's own output: a tee that feeds another
# process may well be given all its input again. So that one is left as it is, like one with other options.
real=/usr/bin/tee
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
    [ "$writer" != "$instance" ] || true 2>/dev/null >"$file" || continue # and the real one will say why
    printf '%s\n' "$instance" 2>/dev/null >"$mark" || exec $real "$@"
done
$real -a "$@"
code=$?
for file; do
    mark_of "$file" && rm -f -- "$mark" 2>/dev/null
done
exit $code
