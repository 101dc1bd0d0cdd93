#: debian = ["parallel"]
#: cores = 2
seq 40 | parallel --will-cite -k -j4 'echo begin {}; sleep 0.7; echo end {}'
seq 40 | xargs -P4 -I{} sh -c 'sleep 0.5; flock lock sh -c "echo {} >>/tmp/done"'
sort -n /tmp/done
