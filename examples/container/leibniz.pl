# Sums Leibniz's series for pi. It knows nothing of checkpoints.
my $sum = 0;
$sum += ($_ % 2 ? -4 : 4) / (2 * $_ + 1) for 0 .. $ARGV[0] - 1;
printf "Perl %vd makes it %.8f\n", $^V, $sum;
