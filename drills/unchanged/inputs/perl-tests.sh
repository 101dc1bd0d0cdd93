# Runs these folders of tests of Perl's source with the machine's perl, and prints each file's verdicts.
mkdir -p /tmp/perl/lib logs
cd /software
cp -r --parents --no-preserve=mode t/*.pl t/TEST t/harness t/lib "$@" /tmp/perl 2>/dev/null
cd /tmp/perl
for each in $(perl -MConfig -e 'print "@Config{qw(archlib privlib)}"'); do cp -rsn "$each"/. lib; done
ln -s /usr/bin/perl t/perl
for test in $(printf '%s/*.t ' "$@"); do
    log=/work/logs/${test//\//-} home=t
    [[ $test == t/* ]] || home=${test%%/t/*}
    cp -n t/test.pl "${test%/*}" # as the build of Perl does for its modules
    flags=$(sed -En '1s/^#!.*perl.* -w?([Tt]).*/-\1/p' "$test")
    (cd "$home" && timeout 600 perl $flags "${test#"$home"/}") >"$log" 2>"$log.err"
    echo "$test exit $? ok $(grep -ac '^ok' "$log")" $(grep -ao '^not ok [0-9]*' "$log")
done
