# Writes numbered, random lines to both stdout and a file, so that any splice, gap or repeat shows as a
# difference between them. A test steers it through /tmp.
trap 'exit 0' TERM # as many programs do, and with its work unfinished

say() {
    lines=$((lines + 1))
    echo "$lines $TIDEPOOL_EPOCH $*"
    echo "$lines $TIDEPOOL_EPOCH $*" >>record
}

[ "$TIDEPOOL_EPOCH" != "${SILENT_EPOCH:-}" ] || exec sleep 1000
[ -e ballast ] || head -c "${BALLAST:-0}" /dev/urandom >ballast
lines=$(cat record 2>/dev/null | wc -l)
[ -e /tmp/started ] || say start "$TIDEPOOL_CHECKPOINT" # once an instance, however often it exits with 85
: >/tmp/started
until [ -e "/tmp/finish-$TIDEPOOL_JOB" ]; do
    read -r noise </proc/sys/kernel/random/uuid
    say "$noise"
    if [ "${SAVES:-}" = snapshot ]; then
        :
    elif [ -n "${ONE_SAVE:-}" ] && [ "$TIDEPOOL_EPOCH" = 1 ]; then
        [ "$lines" != 2 ] || exit 85
    elif [ -e /tmp/stay ]; then
        : >"/tmp/staying-$TIDEPOOL_EPOCH"
    elif [ -e "$TIDEPOOL_DUE" ]; then
        exit 85
    fi
    sleep 0.05
done
say end
