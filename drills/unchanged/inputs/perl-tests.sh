# Runs tests of Perl's source with the machine's perl, and prints each file's verdicts.
mkdir -p /tmp/perl/lib logs
cp -r /software/{t,ext,dist,cpan} /tmp/perl
chmod -R u+w /tmp/perl
cd /tmp/perl
for folder in $(perl -MConfig -e 'print "@Config{qw(privlib archlib)}"'); do cp -rLn "$folder"/. lib; done
ln -s /usr/bin/perl t/perl
for test in $*; do
    log=/work/logs/${test//\//-} home=t
    [[ $test == t/* ]] || home=${test%%/t/*}
    flags=$(sed -En '1s/^#!.*perl.* -w?([Tt]).*/-\1/p' "$test")
    (cd "$home" && timeout 600 perl $flags "${test#"$home"/}") >"$log" 2>"$log.err"
    echo "$test exit $? ok $(grep -ac '^ok' "$log")" $(grep -ao '^not ok [0-9]*' "$log")
done
