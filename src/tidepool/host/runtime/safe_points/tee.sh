#!/bin/sh
# A job's `tee`. The command starts again after a save, and the real one would then empty a log whose lines the
# job will not print twice. So this keeps a record of each file, which tee_records.py carries across a save.
# Only a copy of the job's own output is ever continued: any other tee may be given all its input again.
real=/usr/bin/tee records=/tmp/.tidepool-logs
[ ! -x /software/bin/tee ] || real=/software/bin/tee

is_file() {
    case $1 in -* | /dev/std* | /dev/fd/[012] | /proc/self/fd/[012]) return 1 ;; esac
    [ -f "$1" ] || [ ! -e "$1" ]
}
recall() {
    is_file "$1" || return
    path=$(realpath -m -- "$1") && record=$(printf %s "$path" | md5sum) || return
    record=$records/${record%% *} state=new count=0 cut_at=0
    [ ! -f "$record" ] || read -r state count cut_at _ <"$record"
}
remember() { printf '%s\n' "$1 $count $cut_at $input $path" 2>/dev/null >"$record"; }
is_due_found() { [ "$(stat -c %X /run/tidepool/looks/found 2>/dev/null)" != 0 ]; }
empty() { true 2>/dev/null >"$1"; } # if it cannot, the real one will say why

for word; do
    case $word in -i | -p) ;; -*) exec $real "$@" ;; esac
done
mkdir -p $records 2>/dev/null && input=$(stat -Lc %d:%i /proc/$$/fd/0 2>/dev/null) || exec $real "$@"
case " $TIDEPOOL_OUTPUT " in *" $(readlink /proc/$$/fd/1) "*) ;; *)
    for file; do recall "$file" && remember other; done
    exec $real "$@"
    ;;
esac

is_due_found && may_answer= || may_answer=yes
is_from_before=
for file; do
    is_file "$file" || continue
    recall "$file" || { empty "$file"; continue; }
    # Checkpoints of earlier releases have a mark beside the file in place of a record.
    case $file in */*) mark=${file%/*}/.${file##*/}.tee ;; *) mark=.$file.tee ;; esac
    [ -f "$mark" ] && rm -f -- "$mark" && state=cut
    count=$((count + 1))
    case $state in
    cut | finished) remember $state; is_from_before=yes ;;
    new) empty "$file"; remember first ;;
    *) empty "$file"; remember again ;;
    esac
done
if [ "$is_from_before" ]; then
    # A stage that has nothing left to do prints nothing, and its file must stay.
    TIDEPOOL_UNBUFFERED=1 /usr/bin/python3 -I -S -c 'import fcntl, select, termios
select.select([0], [], [])
raise SystemExit(not any(fcntl.ioctl(0, termios.FIONREAD, bytes(4))))' 2>/dev/null && has_input=yes || has_input=
    for file; do
        recall "$file" || continue
        case $state/$has_input in
        cut/yes) remember first; may_answer=yes ;;
        cut/) [ "$count" -lt "$cut_at" ] || remember finished ;; # or a later stage was cut
        finished/yes) empty "$file"; remember again ;;
        esac
    done
fi
rm -f $records/ended
$real -a "$@"
code=$?
empty $records/ended
# The script waits for us, so a look that has found TIDEPOOL_DUE meanwhile was not the script's own.
if [ "$may_answer" ] && is_due_found; then
    for file; do recall "$file" && case $state in first | again) remember asked ;; esac; done
fi
exit $code
