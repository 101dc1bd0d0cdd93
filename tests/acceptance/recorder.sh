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
say start "$TIDEPOOL_CHECKPOINT"
until [ -e "/tmp/finish-$TIDEPOOL_JOB" ]; do
    read -r noise </proc/sys/kernel/random/uuid
    say "$noise"
    if [ "${SAVES:-}" = snapshot ]; then
        :
    elif [ -z "${ONE_SAFE_POINT:-}" ] || [ "$lines" = 2 ] || [ "$TIDEPOOL_EPOCH" != 1 ]; then
        printf x >&"$TIDEPOOL_FD"
        read -r _ <&"$TIDEPOOL_FD"
    fi
    sleep 0.05
done
say end
