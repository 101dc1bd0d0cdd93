# The usual guard against running twice. Its file is in every checkpoint.
if [ -e pid ] && kill -0 "$(cat pid)" 2>/dev/null; then
    echo "already running"
    exit 0
fi
echo $$ >pid
Rscript bootstrap.R
