mkdir 'my results (deleted)' $'caf\xe9\nlines'; cd $'caf\xe9\nlines'
cp /bin/sleep $'./na)p \xff'
exec 3>'../my results (deleted)/a (deleted)' 4>$'tab\there\\012'
for n in $(seq 50); do echo "$n" >&3; echo "$n" >&4; ./na* 0.3; done
